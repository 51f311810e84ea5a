// Failures of links, workers and controllers, on a cluster that serves HTTPS off loopback.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  clickButton,
  cluster,
  explainRoute,
  openPage,
  openView,
  page,
  saveScreenshot,
  signIn,
  waitForText,
} from "./browser.js";

const REGIONS = ["ap-southeast-1", "ap-southeast-2", "eu-central-1", "us-east-1"];
const PREFIXES = Array.from({ length: 32 }, (_, index) => `10.0.${index}.0/24`);
/** Each region has a core and an edge router, and the cores form a ring. */
const FILES = {
  "routers.csv": ["name,region", ...REGIONS.flatMap((name, index) => [`core${index},${name}`, `edge${index},${name}`])],
  "links.csv": [
    "router,neighbor,bandwidth_mbps",
    ...REGIONS.flatMap((_, index) => [`core${index},edge${index},1000`, `core${index},core${(index + 1) % 4},1000`]),
  ],
  "destinations.csv": ["prefix,router", ...PREFIXES.map((prefix) => `${prefix},edge1`)],
  "demands.csv": ["router,destination,mbps", "edge0,10.0.0.0/24,250"],
};

/** @param {string} condition */
const writePolicy = (condition) =>
  cluster.writeFile(
    "policy.mr",
    `policy site = filter(distance(max = 20) { originate 0  extend add 1 }) { deny ${condition} }`,
  );

/** @returns {Promise<NodeStatus[]>} */
const listNodes = async () => (await cluster.runCommand("status")).nodes;

before(async () => {
  for (const [name, lines] of Object.entries(FILES)) cluster.writeFile(name, `${lines.join("\n")}\n`);
  writePolicy('router.name == "core3"  and prefix in [10.0.1.0/24]');
  await cluster.startEncrypted();
  await openPage();
  await signIn("alice", "deploy");
});

test("a region opens by keyboard over HTTPS, with its routers, links and loads", async () => {
  assert.match(page.url(), /^https:/);
  await page.locator("#network-map a", { hasText: REGIONS[0] }).press("Enter");
  await waitForText("#region-routers tr", /^edge0up/);
  await waitForText("#region-links tr", "core0 – edge0up0 Mb/s250 Mb/s25.0%");
  await saveScreenshot("region");
});

test("labels are whole and readable in a narrow window, and the map zooms", async () => {
  const labels = page.locator("#network-map .name");
  const measureLabel = async () => (await labels.first().boundingBox())?.height ?? 0;
  for (const width of [390, 920, 1440]) {
    await page.setViewportSize({ width, height: 860 });
    assert.ok((await measureLabel()) >= 12);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    await saveScreenshot(`width-${width}`);
  }
  assert.deepEqual(await labels.allTextContents(), REGIONS);
  assert.deepEqual(await page.locator("#regions a").allTextContents(), REGIONS);
  const height = await measureLabel();
  await clickButton("Zoom in");
  assert.ok((await measureLabel()) > 1.2 * height);
});

test("routers are suggested by region", async () => {
  await openView("Routes");
  await page.fill("#router", "EU-Central");
  assert.deepEqual(await page.locator("#router-names option").allTextContents(), [
    "core2 in eu-central-1",
    "edge2 in eu-central-1",
  ]);
});

test("a prohibited route starts with its rule, and has a broken path", async () => {
  await explainRoute("edge3", "10.0.1.0/24");
  assert.match(await page.locator("#explanation .notice").first().innerText(), /deny router.name == "core3"/);
  await waitForText(".hops .break", /and core3$/);
  assert.ok((await page.locator("#explanation .link.broken").count()) > 0);
  assert.equal(await page.locator("#explanation .link.active").count(), 0);
});

test("an isolated region and one without internal links are red, and all 32 events are listed", async () => {
  const withdrawals = PREFIXES.slice(2).map((prefix) => `withdraw ${prefix} edge1`);
  await cluster.injectEvents(["link-down core2 edge2", ...withdrawals, "isolate region=us-east-1"].join("\n"));
  await openView("Network");
  await waitForText("#network-map .region.bad", "us-east-1isolated");
  await waitForText("#network-map .region.bad", "eu-central-1no links");
  assert.equal(await page.locator("#network-map .region.good").count(), 2);
  const events = await page.locator("#events td").allTextContents();
  assert.deepEqual([events.length, events[0]], [32, "isolate region=us-east-1"]);
  await cluster.runCommand("inject", "--reset");
});

test("a colleague's refused rollout stays visible until it is dismissed", async () => {
  cluster.signalNode("worker-1", "SIGSTOP");
  writePolicy("prefix in [172.16.0.0/12]");
  await assert.rejects(cluster.runCommand("rollout", "policy.mr", "--base-version=1", "--timeout=5"));
  cluster.signalNode("worker-1", "SIGCONT");
  await waitForText("#refusals tr", /^refusedadmin.*worker/);
  await page.reload();
  await waitForText("#refusals tr", /^refusedadmin.*worker/);
  await saveScreenshot("refusal");
  await clickButton("Dismiss");
  assert.equal(await page.textContent("#refusals"), "");
});

test("a rollout that stays committed is not shown as deployed", async () => {
  await waitForText("#summary", "converged");
  // A signal cannot stop a worker exactly between the commit and the activation, so the test edits the responses.
  const reason = "the version lacks the acknowledgment of worker-2";
  const status = await cluster.runCommand("status");
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await page.route("**/v1/rollouts", async (route) => {
    const verdict = await cluster.runCommand("rollout", "policy.mr", "--base-version=1");
    const { request_id, version } = verdict;
    status.committed_version = version;
    status.rollouts = [
      { request_id, version, author: "alice", message: "", stage: "activating", pending_workers: ["worker-2"] },
    ];
    await route.fulfill({ body: `${JSON.stringify({ result: { ...verdict, state: "committed", reason } })}\n` });
  });
  await openView("Policy");
  await page.press("#source", "Space");
  await clickButton("Roll out");
  await waitForText("#draft-state", /^Based on version [2-9]$/);
  await waitForText("#verdict .notice.warning", new RegExp(`^committed.*${reason}`));
  await waitForText("#rollouts tr", /committed as v\d.*worker-2/);
  await waitForText("#summary", "committed, v1 deployed");
  await saveScreenshot("committed");
  await page.unroute("**/v1/status");
  await page.locator("#rollouts .card").waitFor({ state: "detached" });
  assert.equal(await page.textContent("#refusals"), "");
});

test("the convergence history survives the leader", async () => {
  await openView("Network");
  const rows = page.locator("#convergences tr", { hasText: "events" });
  const expected = await rows.allTextContents();
  assert.ok(expected.length > 0);
  const leader = (await listNodes()).find((node) => node.is_leader)?.id ?? "";
  // Controllers copy the samples once a second.
  await setTimeout(2000);
  cluster.signalNode(leader, "SIGKILL");
  await page.reload();
  await waitForText("#nodes tr", `${leader}unreachable`);
  assert.deepEqual(await rows.allTextContents(), expected);
});

test("without workers the header counts the routers, there are no routes, and a lookup says why", async () => {
  for (const id of ["worker-1", "worker-2"]) cluster.signalNode(id, "SIGKILL");
  await waitForText("#totals .tile", /^Routes0$/);
  await explainRoute("edge0", "10.0.0.1");
  await waitForText("#summary", "8 routers down");
  await waitForText("#explanation", "No worker is up");
  assert.doesNotMatch(await page.innerText("#summary"), /converged/);
});

test("without a quorum or the serving controller, the page gives the cause, the age and other addresses", async () => {
  await openView("Network");
  const controllers = (await listNodes()).filter((node) => node.role === "controller");
  const isServing = (/** @type {NodeStatus} */ node) => node.api_url === new URL(page.url()).origin;
  const others = controllers.filter((node) => !isServing(node));
  for (const { id } of others) cluster.signalNode(id, "SIGKILL");
  await waitForText("#alert", /majority of the controllers.*\d+ s ago/);
  assert.match(await page.locator("section:visible").evaluate((view) => getComputedStyle(view).filter), /grayscale/);
  await saveScreenshot("no-quorum");
  cluster.signalNode(controllers.find(isServing)?.id ?? "", "SIGKILL");
  await waitForText("#alert", /serves this page does not answer.*\d+ s ago/);
  assert.deepEqual(
    await page.locator("#alert a").allTextContents(),
    others.map((node) => node.api_url),
  );
});
