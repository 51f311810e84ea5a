// The client of the HTTP API. The token is kept for this tab only.

import { addInventory, applyPolicyEdit, encodePolicyEdit } from "./sources.js";

const TOKEN_KEY = "metaroute-token";
const RIGHTS = ["read", "verify", "deploy", "admin"];
export const POLL_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 500;
const RETRY_TIMEOUT_MS = 90_000;
/** Longer than the server's own timeout, whose error names the cause. */
const REQUEST_TIMEOUT_MS = 200_000;
/** A controller that runs sends a line of progress every 100 ms. */
const IDLE_TIMEOUT_MS = 15_000;
const MIN_UPLOAD_BYTES_PER_MS = 20;
const NO_LEADER_MESSAGE =
  "The controller that serves this page has no contact with a leader. " +
  "An election is in progress, or a majority of the controllers is stopped or unreachable.";
const REUSED_ID_MESSAGE =
  "An earlier rollout of this draft reached the cluster late; see History. " +
  'Copy your edits since then, select "Load the newest version", and repeat them.';

/** Replaces the parts of a server's message that describe the request instead of the cause. @type {(kind: string, message: string) => string} */
const describeCause = (kind, message) =>
  kind === "unavailable" && /leader|^the connection to/.test(message)
    ? NO_LEADER_MESSAGE
    : message
        .replace(/^request_id was already used.*/, REUSED_ID_MESSAGE)
        .replace(/^invalid request body: (.*?)(?: at line \d+ column \d+)?$/s, "A field has an invalid value: $1");

export class ApiError extends Error {
  /** @param {{ kind: string, message: string }} body */
  constructor({ kind, message }) {
    super(describeCause(kind, message));
    this.kind = kind;
  }
}

/** @param {string} message */
export const createInputError = (message) => new ApiError({ kind: "bad_input", message });

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? "";

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** Returns why `action` is disabled, or "" if `identity` has `right`. @type {(identity: Identity, right: Right, action: string) => string} */
export const describeMissingRight = (identity, right, action) =>
  RIGHTS.indexOf(identity.right) < RIGHTS.indexOf(right) ? `${action} needs a token with the right "${right}".` : "";

/** @returns {never} */
function throwUnavailable() {
  throw new ApiError({ kind: "unavailable", message: "The controller that serves this page does not answer." });
}

/** @type {(path: string, body: object | undefined, accept: string, signal?: AbortSignal, etag?: string) => Promise<Response>} */
const sendRequest = async (path, body, accept, signal, etag) => {
  const headers = new Headers({
    Authorization: `Bearer ${encodeURI(getToken())}`,
    Accept: accept,
    "Content-Type": "application/json",
    ...(etag && { "If-None-Match": etag }),
  });
  const options = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal };
  const response = await fetch(`v1/${path}`, { ...options, cache: "no-store" }).catch(throwUnavailable);
  if (!response.ok && response.status !== 304) throw new ApiError(await response.json().catch(throwUnavailable));
  return response;
};

/**
 * Sends a GET request, or a POST request if there is a `body`.
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 */
export async function requestJson(path, body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS)) {
  return (await sendRequest(path, body, "application/json", signal)).json().catch(throwUnavailable);
}

/** @type {{ etag: string, overview: Overview } | undefined} */
let lastOverview;

/** Returns the same object as long as the overview does not change. */
export async function fetchOverview() {
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MS);
  const response = await sendRequest("overview", undefined, "application/json", signal, lastOverview?.etag);
  if (!lastOverview || response.status !== 304)
    lastOverview = {
      etag: response.headers.get("ETag") ?? "",
      overview: await response.json().catch(throwUnavailable),
    };
  return lastOverview.overview;
}

/** Returns `sources` with the inventory that `query` selects. @type {(sources: Sources, query: string) => Promise<Sources>} */
export const fetchInventory = async (sources, query) => addInventory(sources, await requestJson(`inventory?${query}`));

/** Returns `base` with the files of its inventory. @type {(base: VersionSource) => Promise<VersionSource>} */
export const fetchBaseInventory = async (base) => ({
  ...base,
  source: await fetchInventory(base.source, `version=${base.version}`),
});

/** @returns {Promise<{ links: LinkLoad[], stateId: string | null }>} */
export async function fetchLinkLoads() {
  const response = await sendRequest("loads", undefined, "application/json", AbortSignal.timeout(REQUEST_TIMEOUT_MS));
  return { links: await response.json().catch(throwUnavailable), stateId: response.headers.get("Metaroute-State-Id") };
}

/**
 * Fetches the state of each controller, as the serving one sees it. It needs no quorum.
 * @returns {Promise<Record<string, string> | undefined>} Nothing if the serving controller does not answer.
 */
export const fetchControllerStates = () =>
  fetch("controllers.json", { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) })
    .then((response) => (response.ok ? response.json() : undefined))
    .catch(() => undefined);

/**
 * Fetches a version with its source; by default the newest. With a `known` version, it fetches only their difference.
 * @param {number} [version]
 * @param {VersionSource} [known]
 * @returns {Promise<VersionRecord | undefined>}
 */
export async function fetchVersion(version, known) {
  const base = known?.version && (await isInHistory(known)) ? known : undefined;
  const query = `limit=1${version ? `&max_version=${version}` : ""}`;
  const [record] = (await requestJson(`${base ? "versions" : "history"}?${query}`)).versions;
  if (version && record?.version !== version) return;
  if (!base) return record;
  const edit = await requestJson(`source-edit?old_version=${base.version}&new_version=${record.version}`);
  return { ...record, source: applyPolicyEdit(base.source, edit) };
}

/**
 * Merges `edit` into `target`. At each conflict, `policy` has the text of the edit, and `theirPolicy` that of `target`.
 * @type {(edit: SourceEdit, target: VersionSource) => Promise<{ policy: Sources, theirPolicy: Sources | null, conflicts: string[] }>}
 */
export const fetchMerge = async ({ base, sources }, target) => {
  const body = {
    policy_edit: encodePolicyEdit(base, sources),
    base_version: base.version,
    target_version: target.version,
  };
  const { policy, their_policy, conflicts } = await requestWithIdleTimeout("merge", body);
  const applyEdit = (/** @type {PolicyEdit} */ edit) => applyPolicyEdit(target.source, edit);
  return { policy: applyEdit(policy), theirPolicy: their_policy && applyEdit(their_policy), conflicts };
};

/** Sends a write, and repeats it with the same ID through a change of leader. @type {(path: string, body: object) => ReturnType<typeof requestJson>} */
export const requestWrite = (path, body) => {
  const url = `${path}?request_id=${crypto.randomUUID()}`;
  return retryRequest(
    () => requestWithIdleTimeout(url, body),
    () => {},
    new AbortController().signal,
  );
};

/** Returns false if a restore discarded `base`. @param {VersionSource} base */
export async function isInHistory({ version, source_hash }) {
  if (!version) return true;
  const [record] = (await requestWithIdleTimeout(`versions?limit=1&max_version=${version}`)).versions;
  return record?.version === version && record.source_hash === source_hash;
}

/** @param {VersionSource} base */
export const describeDiscardedBase = ({ version }) =>
  `The draft's base version ${version} is not in the history: a restore discarded it. ` +
  'Copy your edits, select "Load the newest version", and repeat them.';

/** Must precede each request that names `base` by its number. @param {VersionSource} base */
export async function requireBase(base) {
  if (!(await isInHistory(base))) throw createInputError(describeDiscardedBase(base));
}

/**
 * Runs a verify or rollout request, with the retries of `retryRequest`. Each attempt calls `createBody`.
 * @type {(path: string, createBody: () => Promise<object>, onProgress: (update: ProgressUpdate) => void, signal: AbortSignal) => Promise<Verdict>}
 */
export const requestVerdict = (path, createBody, onProgress, signal) =>
  retryRequest(async () => streamVerdict(path, await createBody(), onProgress, signal), onProgress, signal);

/**
 * Fetches the verdict of a rollout, or its error if the policy did not compile. Returns nothing if `requestId` is unknown.
 * @type {(requestId: string) => Promise<Submission | undefined>}
 */
const fetchOutcome = async (requestId) => {
  try {
    const verdict = await requestWithIdleTimeout(`verdict?request_id=${requestId}`);
    return { verdict, isRefusalStored: !verdict.version };
  } catch (error) {
    if (!(error instanceof ApiError && error.kind === "bad_input")) throw error;
    return error.message.startsWith("no verdict has the request ID") ? undefined : { error, isRefusalStored: true };
  }
};

/** Returns true only if the cluster confirms that `requestId` can never create a version. @param {string} requestId */
export const hasStoredRefusal = async (requestId) =>
  Boolean((await fetchOutcome(requestId).catch(() => undefined))?.isRefusalStored);

/**
 * Repeats `fetchOutcome` until it succeeds, with no timeout. Returns nothing if `signal` aborts.
 * @type {(requestId: string, signal: AbortSignal) => Promise<Submission | undefined>}
 */
export const pollOutcome = async (requestId, signal) => {
  while (!signal.aborted) {
    try {
      return await fetchOutcome(requestId);
    } catch {
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
};

/** As `requestJson`, for a request that needs no simulation. @type {(path: string, body?: object) => ReturnType<typeof requestJson>} */
export const requestWithIdleTimeout = (path, body) =>
  requestJson(path, body, AbortSignal.timeout(getResponseTimeout(body)));

/** Returns the milliseconds within which the response to `body` must start. */
const getResponseTimeout = (body = {}) =>
  IDLE_TIMEOUT_MS + Math.ceil(JSON.stringify(body).length / MIN_UPLOAD_BYTES_PER_MS);

/**
 * Repeats `send` while the cluster is busy, silent or without a leader, until `signal` aborts.
 * @type {<T>(send: () => Promise<T>, onProgress: (update: ProgressUpdate) => void, signal: AbortSignal) => Promise<T>}
 */
const retryRequest = async (send, onProgress, signal) => {
  const deadline = Date.now() + RETRY_TIMEOUT_MS;
  for (;;) {
    try {
      return await send();
    } catch (error) {
      const isTransient = error instanceof ApiError && ["busy", "unavailable"].includes(error.kind);
      if (!isTransient || signal.aborted || Date.now() > deadline) throw error;
      onProgress({ stage: `retrying: ${error.message}`, completed_count: 0, total_count: 0 });
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
};

/**
 * Makes one attempt, which fails if the controller goes silent.
 * @type {(path: string, body: object, onProgress: (update: ProgressUpdate) => void, signal: AbortSignal) => Promise<Verdict>}
 */
const streamVerdict = async (path, body, onProgress, signal) => {
  const timeout = new AbortController();
  let timer = setTimeout(
    () => timeout.abort(),
    IDLE_TIMEOUT_MS + JSON.stringify(body).length / MIN_UPLOAD_BYTES_PER_MS,
  );
  try {
    const response = await sendRequest(path, body, "application/x-ndjson", AbortSignal.any([signal, timeout.signal]));
    return await readResult(response, (progress) => {
      clearTimeout(timer);
      timer = setTimeout(() => timeout.abort(), IDLE_TIMEOUT_MS);
      onProgress(progress);
    });
  } finally {
    clearTimeout(timer);
  }
};

/** @type {(response: Response, onProgress: (update: ProgressUpdate) => void) => Promise<Verdict>} */
const readResult = async (response, onProgress) => {
  const reader = (response.body ?? throwUnavailable()).pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (;;) {
    const { value } = await reader.read().catch(throwUnavailable);
    const lines = (partialLine + (value ?? throwUnavailable())).split("\n");
    partialLine = lines.pop() ?? "";
    for (const { progress, result, error } of lines.map((line) => JSON.parse(line))) {
      if (error) throw new ApiError(error);
      if (result) return result;
      onProgress(progress);
    }
  }
};
