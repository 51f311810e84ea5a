// What the page shows while it cannot read the cluster's state: the cause, the age of its data and other addresses.

import { createBadge, createElement, createLink, describeError, getElement, setContent } from "./dom.js";

const ADDRESSES_KEY = "metaroute-controllers";

/** @type {Date | undefined} */
let refreshTime;

/** Records a successful refresh. @param {Status} status */
export function showConnected({ nodes }) {
  refreshTime = new Date();
  const addresses = nodes.flatMap((node) => (node.role === "controller" && node.api_url) || []);
  sessionStorage.setItem(ADDRESSES_KEY, JSON.stringify(addresses));
  document.body.classList.remove("stale");
  setContent(getElement("alert"));
}

/** @param {unknown} error Why a refresh failed. */
export function showDisconnected(error) {
  /** @type {string[]} */
  const addresses = JSON.parse(sessionStorage.getItem(ADDRESSES_KEY) ?? "[]");
  const links = addresses
    .filter((url) => url !== location.origin)
    .map((url) => [" ", createLink(`${url}/${location.hash}`, url)]);
  document.body.classList.add("stale");
  setContent(getElement("summary"), createBadge("unknown"));
  setContent(
    getElement("alert"),
    createElement("p", describeError(error)),
    refreshTime &&
      createElement(
        "p",
        `The data below is from ${refreshTime.toLocaleTimeString()}, `,
        Math.round((Date.now() - refreshTime.getTime()) / 1000),
        " s ago.",
      ),
    links.length > 0 && createElement("p", "Other controllers:", links),
  );
}
