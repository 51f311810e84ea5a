// The URL's fragment, `#VIEW?NAME=VALUE`, which selects what the page shows.

const VIEWS = ["network", "policy", "requests", "routes", "history"];

/** @returns {{ view: string, parameters: Record<string, string | undefined> }} */
export function parseLocation() {
  const [view, query] = location.hash.slice(1).split("?");
  return { view: VIEWS.includes(view) ? view : VIEWS[0], parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/** Appends `parameters` to a fragment or an API path. @type {(path: string, parameters: object) => string} */
export const formatUrl = (path, parameters) => `${path}?${new URLSearchParams(Object.entries(parameters))}`;
