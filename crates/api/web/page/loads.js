// The load of every link. It takes a simulation of the network, so it is fetched only after a change.

import { requestJson } from "./api.js";
import { describeError } from "./dom.js";

/** The pause after a request, as a multiple of its duration. It limits a tab's share of the workers' time. */
const PAUSE_FACTOR = 10;
const MAX_PAUSE_MS = 30_000;

/** `links` has the busiest first, and is from the state `key`. @type {{ links: LinkLoad[], key?: string, error?: string }} */
let result = { links: [] };
let nextRequestTime = 0;

/**
 * Returns the last known loads, and requests new ones in the background if they are outdated.
 * @param {string} key Differs whenever a route can.
 * @param {boolean} isAvailable Whether a worker is up.
 * @returns {Loads}
 */
export function pollLoads(key, isAvailable) {
  if (!isAvailable) result = { links: [], key };
  if (key !== result.key && !document.hidden && performance.now() >= nextRequestTime) fetchLoads(key);
  const { links, error } = result;
  const notice = error ? `The loads are unknown: ${error}` : key === result.key ? "" : "Updating the loads…";
  return { links, overloads: links.filter((link) => (link.utilization ?? 0) > 1), key: result.key, notice };
}

/** @param {string} key */
async function fetchLoads(key) {
  const startTime = performance.now();
  nextRequestTime = Infinity;
  try {
    /** @type {LinkLoad[]} */
    const links = await requestJson("loads");
    links.sort((left, right) => (right.utilization ?? 0) - (left.utilization ?? 0) || right.load_mbps - left.load_mbps);
    result = { links, key };
  } catch (error) {
    result = { links: result.links, error: describeError(error) };
  }
  nextRequestTime = performance.now() + Math.min(PAUSE_FACTOR * (performance.now() - startTime), MAX_PAUSE_MS);
}
