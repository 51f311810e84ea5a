// Loads, causes and times belong to the state that the page names. Each test can run alone.

import assert from "node:assert/strict";
import { before, beforeEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { cluster, controllerUrls, explainRoute, openPage, openView, page, signIn, waitForText } from "./browser.js";
import { deployFiles, editDraft, resetPolicy, waitForVersion } from "./policy.js";

const NETWORK = {
  "routers.csv": "name\nedge\ncore\nowner\nstub\n",
  "links.csv": "router,neighbor,bandwidth_mbps\nedge,core,100\ncore,owner,1000\nedge,owner,1000\nstub,core,1000\n",
  "destinations.csv": "prefix,router\n198.51.100.0/24,owner\n192.0.2.0/24,owner\n203.0.113.0/24,owner\n",
  "demands.csv": "router,destination,mbps\nedge,203.0.113.0/24,150\n",
};

/** @param {string[]} rules */
const createPolicy = (...rules) => ({
  "policy.mr": `let hops = distance(max = 20) { originate 0  extend add 1 }
policy site = filter(hops) {
  ${[...rules, "deny prefix in [10.0.0.0/8]"].join("\n  ")}
}
`,
});

/** Looks up a route, and waits for its state and its first cause. @type {(router: string, prefix: string, state: string, cause: string) => Promise<void>} */
const assertSummary = async (router, prefix, state, cause) => {
  await explainRoute(router, prefix);
  await waitForText("#explanation h2", `${prefix} at ${router} ${state}`);
  await waitForText("#explanation h2 + .notice", cause);
};

/** Injects `event` as the only one, and waits until the page lists it. @param {string} event */
async function replaceEvents(event) {
  await cluster.runCommand("inject", "--reset");
  await cluster.injectEvents(event);
  await openView("Network");
  await waitForText("#events td", event);
}

before(async () => {
  for (const [name, text] of Object.entries({ ...NETWORK, ...createPolicy() })) cluster.writeFile(name, text);
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("alice", "deploy");
});

beforeEach(() => cluster.runCommand("inject", "--reset"));

test("loads are shown only for the state that they were computed in", async () => {
  await openView("Network");
  await waitForText("#loads tr", /^edge → owner.*15\.0%/);
  await waitForText("#summary .good", "converged");
  /** @type {Promise<import("playwright-core").Route>} */
  const request = new Promise((resolve) => page.route("**/v1/loads", resolve, { times: 1 }));
  await cluster.injectEvents("link-down edge owner");
  const route = await request;
  await waitForText("#events td", "link-down");
  await waitForText("#load-state", "Updating");
  await waitForText("#loads h2", "Busiest links (updating)");
  const outdatedCount = await page
    .locator("#loads td, #summary .good")
    .filter({ hasText: /%|converged/ })
    .count();
  // The link is up again while the server answers, and down again when the answer arrives.
  await cluster.runCommand("inject", "--reset");
  const response = await route.fetch();
  await cluster.injectEvents("link-down edge owner");
  await route.fulfill({ response });
  // After a slow request, the page pauses for up to 30 s.
  await page.locator("#outage", { hasText: "edge → core, at 150.0%" }).waitFor({ timeout: 60_000 });
  assert.equal(outdatedCount, 0);
});

test("a rule is attributed to the version that wrote its lines", async () => {
  /** @param {string} prefix */
  const formatRule = (prefix) =>
    `deny router.name == "edge" and prefix in [11.0.0.0/8, 12.0.0.0/8, 13.0.0.0/8,\n    ${prefix}]`;
  const [first, second] = ["192.0.2.0/24", "198.51.100.0/24"].map(formatRule);
  await deployFiles(createPolicy(formatRule("14.0.0.0/8")));
  const version = await deployFiles(createPolicy(first));
  await waitForVersion(await deployFiles(createPolicy("deny prefix in [15.0.0.0/8]", first, second)));
  await assertSummary("edge", "192.0.2.0/24", "prohibited", `new in version ${version},`);
  await assertSummary("edge", "198.51.100.0/24", "prohibited", `new in version ${version + 1},`);
});

test("a failure is the cause only if the route would exist without it", async () => {
  await resetPolicy(createPolicy('deny router.name == "edge" and prefix in [192.0.2.0/24]'));
  await replaceEvents("link-down edge owner");
  await assertSummary("edge", "192.0.2.0/24", "prohibited", "edge from core: prohibited by");
  await replaceEvents("link-down stub core");
  await assertSummary("stub", "192.0.2.0/24", "unreachable", "stub from core: the link is down");
  await replaceEvents("link-down core owner");
  await cluster.injectEvents("link-down edge owner");
  await assertSummary("stub", "203.0.113.0/24", "unreachable", "core from owner: the link is down");
  await replaceEvents("router-crash core");
  await assertSummary("stub", "198.51.100.0/24", "unreachable", "No path of live links");
  await waitForText("#explanation .notice", /the path would be stubcoreowner$/);
});

test("a withdrawal at every router and a crashed origin are named", async () => {
  await replaceEvents("withdraw 192.0.2.0/24");
  await assertSummary("core", "192.0.2.0/24", "withdrawn", "withdraw 192.0.2.0/24");
  await replaceEvents("router-crash owner");
  await assertSummary("core", "198.51.100.0/24", "origin down", "owner has crashed");
});

test("a lookup with the draft gives the same answer after a reload", async () => {
  await resetPolicy(createPolicy());
  await editDraft("10.0.0.0/8", "192.0.2.0/24");
  await explainRoute("edge", "192.0.2.0/24");
  await page.check("#use-draft");
  await waitForText("#explanation h2", "prohibited");
  await page.reload();
  assert.equal(await page.innerText("#explanation h2 .badge"), "prohibited");
  await page.uncheck("#use-draft");
  await waitForText("#explanation h2", "routed");
});

test("routes that a failure removed are not counted as prohibited", async () => {
  await resetPolicy(createPolicy());
  await replaceEvents("link-down stub core");
  await waitForText("#totals .tile", /^Without a route3$/);
});

test("an outage of every worker is no convergence time", async () => {
  await openView("Network");
  process.kill((await cluster.runCommand("status")).nodes.at(-1).pid, "SIGKILL");
  await waitForText("#summary", "outage");
  // The outage must be longer than the restart, or the limit below would hold anyway.
  await setTimeout(5000);
  const startTime = Date.now();
  await cluster.runCommand("cluster", "up", "--data-dir=cluster");
  const seconds = Number(await page.innerText("#convergences tr:has-text('recovery') td:nth-child(3)"));
  assert.ok(seconds <= (Date.now() - startTime) / 1000, `${seconds} s`);
});

test("a page without its controller claims nothing about the others", async () => {
  await waitForText("#summary", "converged");
  await cluster.runCommand("cluster", "down", "--data-dir=cluster");
  await waitForText("#alert", "The state of the other controllers is unknown");
  assert.doesNotMatch(await page.innerText("#alert"), /of 3 controllers|no change is possible/);
  assert.deepEqual((await page.locator("#alert a").allTextContents()).sort(), controllerUrls.slice(1).sort());
});
