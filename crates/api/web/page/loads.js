// The load of every link. It takes a simulation of the network, so it is fetched only after a change.

import { fetchLinkLoads } from "./api.js";
import { describeError } from "./dom.js";

/** The pause after a request, as a multiple of its duration. It limits a tab's share of the workers' time. */
const PAUSE_FACTOR = 10;
const MAX_PAUSE_MS = 30_000;

/** @type {LinkLoad[]} */
const NO_LINKS = [];

/** The last response, with the busiest link first. @type {{ links: LinkLoad[], stateId?: string | null, error?: string }} */
let result = { links: NO_LINKS };
let nextRequestTime = 0;

/**
 * Returns the loads of the state in `status`. If they are not known, it requests them in the background.
 * @param {Status} status
 * @param {boolean} isAvailable Whether a worker is up.
 * @returns {Loads}
 */
export function pollLoads({ state_id }, isAvailable) {
  const isCurrent = Boolean(state_id) && state_id === result.stateId;
  if (state_id && !isCurrent && !document.hidden && performance.now() >= nextRequestTime) fetchLoads();
  const links = isCurrent ? result.links : NO_LINKS;
  const notice = result.error ? `The loads are unknown: ${result.error}` : "Updating the loads…";
  const overloads = links.filter((link) => (link.utilization ?? 0) > 1);
  return { links, overloads, notice: isCurrent || !isAvailable ? "" : notice };
}

async function fetchLoads() {
  const startTime = performance.now();
  nextRequestTime = Infinity;
  result = await fetchLinkLoads().catch((error) => ({ links: NO_LINKS, error: describeError(error) }));
  result.links.sort(
    (left, right) => (right.utilization ?? 0) - (left.utilization ?? 0) || right.load_mbps - left.load_mbps,
  );
  nextRequestTime = performance.now() + Math.min(PAUSE_FACTOR * (performance.now() - startTime), MAX_PAUSE_MS);
}
