// Failures of links, workers and controllers, on a cluster that serves HTTPS off loopback.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  OVERVIEW_URL,
  browser,
  clickButton,
  cluster,
  controllerUrls,
  explainRoute,
  openPage,
  openView,
  page,
  replaceStatus,
  saveScreenshot,
  signIn,
  waitForText,
} from "./browser.js";

const REGIONS = ["ap-southeast-1", "ap-southeast-2", "eu-central-1", "us-east-1"];
const PREFIXES = Array.from({ length: 32 }, (_, index) => `10.0.${index}.0/24`);
/** Each region has a core and an edge router, and the cores form a ring with one small and one doubled link. */
const FILES = {
  "routers.csv": ["name,region", ...REGIONS.flatMap((name, index) => [`core${index},${name}`, `edge${index},${name}`])],
  "links.csv": [
    "router,neighbor,bandwidth_mbps",
    ...REGIONS.flatMap((_, index) => [
      `core${index},edge${index},1000`,
      `core${index},core${(index + 1) % 4},${index === 2 ? 120 : 1000}`,
    ]),
    "core0,core3,1000",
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

test("after a sign-in over HTTPS, a region opens by keyboard with its routers, links and loads", async () => {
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
  await waitForText("#outage", /Rollouts are blocked: an `isolate` event.*inject `heal`/);
  await waitForText("#network-map .region.bad", "eu-central-1no links");
  assert.deepEqual(await page.locator("#network-map .region.good .name").allTextContents(), [REGIONS[1]]);
  const events = await page.locator("#events td").allTextContents();
  assert.deepEqual([events.length, events[0]], [32, "isolate region=us-east-1"]);
  await cluster.runCommand("inject", "--reset");
});

test("an overloaded link is a warning on every view, and heads the busiest links", async () => {
  await openView("History");
  await cluster.injectEvents("link-down core0 core1");
  await waitForText("#outage .warning", "core3 → core2, at 208.3%");
  assert.equal(await page.locator("#summary .good").count(), 0);
  await openView("Network");
  assert.match(await page.innerText("#loads tr:nth-child(2)"), /^core3 → core2.*208\.3%/);
  await waitForText("#network-map .region.warning", "us-east-1overload");
  await saveScreenshot("overload");
  await cluster.runCommand("inject", "--reset");
  await waitForText("#summary .good", "converged");
});

test("a region that has lost most of its external links is degraded", async () => {
  await cluster.injectEvents("link-down core0 core3");
  await waitForText("#regions tr", "us-east-1degraded2/22/4");
  await cluster.runCommand("inject", "--reset");
});

test("the summary of a lookup names a withdrawal, a crash and a failed link", async () => {
  await cluster.injectEvents(
    "withdraw 10.0.2.0/24 edge1\nrouter-crash edge2\nlink-down core0 core3\nlink-down core3 edge3",
  );
  for (const [router, prefix, state, cause] of [
    ["edge0", "10.0.2.0/24", "withdrawn", "withdraw 10.0.2.0/24 edge1"],
    ["edge2", "10.0.3.0/24", "router crashed", "edge2 has crashed"],
    ["edge3", "10.0.4.0/24", "unreachable", "edge3 from core3: the link is down"],
    ["core3", "10.0.1.0/24", "prohibited", "core3 from core2: prohibited by"],
  ]) {
    await explainRoute(router, prefix);
    await waitForText("#explanation h2", `${prefix} at ${router} ${state}`);
    await waitForText("#explanation h2 + .notice", cause);
  }
  await cluster.runCommand("inject", "--reset");
});

test("every refusal has its reason, author and time, on each controller and in a new tab", async () => {
  writePolicy("prefix in [10.0.5.0/24]");
  const startTime = Date.now();
  for (const option of ["--base-version=1", "--expect-version=9", "--base-version=1"])
    await assert.rejects(cluster.runCommand("rollout", "policy.mr", option, "--message=Too broad"));
  const { token } = await cluster.runCommand("token", "create", "observer", "--right=read");
  const tab = await browser.newPage({ ignoreHTTPSErrors: true });
  for (const url of controllerUrls) {
    await tab.goto(url);
    await tab.getByLabel("Token").fill(token);
    await tab.keyboard.press("Enter");
    for (const refusals of [page, tab].map((window) => window.locator("#refusals .refusal"))) {
      await refusals.nth(2).waitFor();
      const [loss, outdated] = await refusals.allTextContents();
      assert.match(loss, /^refusedadmin.*Too broad.*loses \d+ routes/);
      assert.match(outdated, /^refusedadmin.*expected 9/);
      const time = Date.parse((await refusals.locator("time").first().textContent()) ?? "");
      assert.ok(startTime - 1000 <= time && time <= Date.now());
    }
  }
  await tab.close();
  await saveScreenshot("refusal");
  await clickButton("Dismiss");
  await page.reload();
  await openView("History");
  await waitForText("#refusal-history h2", "(3)");
  assert.equal(await page.textContent("#refusals"), "");
});

test("a rollout that stays committed is not shown as deployed", async () => {
  await waitForText("#summary", "converged");
  writePolicy("prefix in [172.16.0.0/12]");
  // A signal cannot stop a worker exactly between the commit and the activation, so the test edits the responses.
  const reason = "the version lacks the acknowledgment of worker-2";
  const status = await cluster.runCommand("status");
  await replaceStatus(status);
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
  await page.press(".cm-content", "Space");
  await clickButton("Roll out");
  await waitForText("#draft-state", /^Based on version [2-9]$/);
  await waitForText("#verdict .notice.warning", new RegExp(`^committed.*${reason}`));
  await waitForText("#rollouts tr", /committed as v\d.*worker-2/);
  await waitForText("#summary", "committed, v1 deployed");
  await saveScreenshot("committed");
  await page.unroute(OVERVIEW_URL);
  await page.locator("#rollouts .card").waitFor({ state: "detached" });
  assert.equal(await page.textContent("#refusals"), "");
});

test("the banner names faulty and replaced workers, the standbys, and why rollouts are blocked", async () => {
  // A replacement takes 20 s and needs standbys, so the test edits the response.
  const status = await cluster.runCommand("status");
  status.fleet = {
    standby_count: 3,
    available_standby_count: 1,
    is_partitioned: false,
    rollout_blocker: "cannot reach worker-2: a standby is taking over",
    faulty_workers: [
      { id: "worker-1", fault: "restarting", is_host: false, successor: null },
      { id: "worker-2", fault: "silent", is_host: true, successor: "worker-8" },
    ],
    replacements: [{ time: "2027-01-10T12:00:00Z", worker: "worker-1", successor: "worker-7", fault: "restarting" }],
  };
  await replaceStatus(status);
  await waitForText(
    "#outage",
    /worker-1 is restarting, and worker-7 has replaced it\. worker-2 is silent, and worker-8/,
  );
  await waitForText("#outage", /1 of 3 standbys are available.*Rollouts are blocked: cannot reach worker-2/);
  await page.unroute(OVERVIEW_URL);
});

test("a lookup and a check that fail in an outage are repeated after it", async () => {
  await page.context().setOffline(true);
  await explainRoute("edge0", "10.0.4.1");
  await waitForText("#explanation .bad", "does not answer");
  await openView("Policy");
  for (const key of ["End", "Space"]) await page.press(".cm-content", key);
  await waitForText("#diagnostics .bad", "does not answer");
  await openView("Routes");
  await page.context().setOffline(false);
  await waitForText("#explanation h2", "routed");
  await openView("Policy");
  await waitForText("#proof h2", "accepted");
  assert.equal(await page.locator("#diagnostics .bad").count(), 0);
});

test("without the serving controller, the page links only to the others", async () => {
  const serving = (await listNodes()).find((node) => node.api_url === controllerUrls[0])?.id ?? "";
  cluster.signalNode(serving, "SIGSTOP");
  try {
    await waitForText("#alert", `${serving} is down or cut off. The state of the other controllers is unknown`);
    assert.deepEqual((await page.locator("#alert a").allTextContents()).sort(), controllerUrls.slice(1).sort());
  } finally {
    cluster.signalNode(serving, "SIGCONT");
  }
  await waitForText("#summary .good", "converged");
});

test("the convergence history and the refusals survive the leader, whose death is a warning", async () => {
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
  assert.equal(await page.locator("#refusal-history .refusal").count(), 3);
  await waitForText("#summary .warning", "1 of 3 controllers down");
  assert.equal(await page.locator("#summary .good").count(), 0);
});

test("without workers the header counts the routers, there are no routes, and a lookup says why", async () => {
  for (const id of ["worker-1", "worker-2"]) cluster.signalNode(id, "SIGKILL");
  await waitForText("#totals .tile", /^Routes0$/);
  await explainRoute("edge0", "10.0.0.1");
  await waitForText("#summary", "8 routers down");
  await waitForText("#explanation", "No worker is up");
  await waitForText("#summary .bad", "outage");
  assert.doesNotMatch(await page.innerText("#summary"), /converg/);
});

test("without a quorum or the serving controller, the page gives the cause, the remedy and the age", async () => {
  await openView("Network");
  const controllers = (await listNodes()).filter((node) => node.role === "controller");
  const isServing = (/** @type {NodeStatus} */ node) => node.api_url === new URL(page.url()).origin;
  const others = controllers.filter((node) => !isServing(node));
  for (const { id } of others) cluster.signalNode(id, "SIGKILL");
  await waitForText("#alert", /majority of the controllers.*\d+ s ago/);
  await waitForText("#alert", new RegExp(`2 of 3 controllers are down.*${others[0].id}.*${others[1].id}.*at least 1`));
  // The serving controller has the same view if the others are only cut off from it, and still have a majority.
  assert.doesNotMatch(await page.innerText("#alert"), /no change is possible/);
  assert.deepEqual(
    (await page.locator("#alert a").allTextContents()).sort(),
    others.map((node) => node.api_url).sort(),
  );
  assert.match(await page.locator("section:visible").evaluate((view) => getComputedStyle(view).filter), /grayscale/);
  await saveScreenshot("no-quorum");
  cluster.signalNode(controllers.find(isServing)?.id ?? "", "SIGKILL");
  await waitForText("#alert", /serves this page does not answer.*\d+ s ago/);
  // The page cannot see whether the others have restarted.
  await waitForText("#alert", "The state of the other controllers is unknown");
  assert.doesNotMatch(await page.innerText("#alert"), /no change is possible/);
  assert.equal(await page.locator("#alert a").count(), 2);
});
