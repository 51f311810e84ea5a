// What the page says stays true when the cluster changes, and typing is never reordered. Each test can run alone.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  clickButton,
  cluster,
  dismissNextDialog,
  explainRoute,
  openPage,
  openView,
  page,
  readSource,
  signIn,
  waitForText,
} from "./browser.js";
import { deployFiles, editDraft, readNewestVersion, resetPolicy, waitForVersion } from "./policy.js";

const NETWORK = {
  "routers.csv": "name\nedge-1\nedge-2\nowner\n",
  "links.csv": "router,neighbor\nedge-1,owner\nedge-2,owner\n",
  "destinations.csv": "prefix,router\n198.51.100.0/24,owner\n192.0.2.0/24,owner\n",
};

/** @param {string[]} rules */
const createPolicy = (...rules) => ({
  "policy.mr": `import "hops.mr"
policy site = filter(hops) {
  ${[...rules, "deny prefix in [10.0.0.0/8]"].join("\n  ")}
}
`,
  "hops.mr": "let hops = distance(max = 20) { originate 0  extend add 1 }\n",
});

async function verifyEdit() {
  await resetPolicy(createPolicy());
  await editDraft("10.0.0.0/8", "11.0.0.0/8");
  await clickButton("Verify");
  await waitForText("#verdict .badge", /^passed$/);
}

before(async () => {
  for (const [name, text] of Object.entries({ ...NETWORK, ...createPolicy() })) cluster.writeFile(name, text);
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("alice", "deploy");
});

test("an open link to a verdict shows when the assertions or the version have changed", async () => {
  await verifyEdit();
  await openView("Link to this verdict");
  await waitForText("#history-detail .badge", /^passed$/);
  cluster.writeFile("intent.txt", "max hops 5");
  await cluster.runCommand("assertions", "set", "intent.txt");
  await waitForText("#history-detail", "The stored assertions changed");
  await page.reload();
  await waitForText("#history-detail .badge", "passed, outdated");
  await cluster.runCommand("assertions", "clear");
  await waitForText("#history-detail .badge", /^passed$/);
  await waitForText("#history-detail", `Version ${await deployFiles(createPolicy("# note"))} was committed`);
});

test("typing keeps its order on a slow machine while the page scrolls", async (context) => {
  const session = await page.context().newCDPSession(page);
  context.after(() => session.send("Emulation.setCPUThrottlingRate", { rate: 1 }).then(() => page.reload()));
  await resetPolicy(createPolicy());
  await page.locator(".cm-content").click();
  await page.keyboard.press("ControlOrMeta+End");
  // The removal of a verdict scrolls the page once. This scrolls it with each key.
  await page.evaluate(() => {
    document.body.style.minHeight = "200vh";
    addEventListener("keydown", () => scrollTo(0, scrollY ? 0 : 1));
  });
  await session.send("Emulation.setCPUThrottlingRate", { rate: 4 });
  const text = `#${"1234".repeat(50)}`;
  await page.keyboard.type(text, { delay: 5 });
  assert.equal((await readSource()).split("\n").at(-1), text);
});

test("an edit is blamed only if the router had the route before it", async () => {
  const rule = 'deny router.name == "edge-1" and prefix in [192.0.2.0/24]';
  const version = await waitForVersion(await deployFiles(createPolicy(rule)));
  await explainRoute("edge-1", "192.0.2.0/24");
  await waitForText("#explanation .notice", `new in version ${version},`);
  const widened = "deny prefix in [192.0.2.0/24]";
  await waitForVersion(await deployFiles(createPolicy(widened)));
  await explainRoute("edge-2", "192.0.2.0/24");
  await waitForText("#explanation .notice", `new in version ${version + 1},`);
  await explainRoute("edge-1", "192.0.2.0/24");
  await waitForText("#explanation h2", "at edge-1");
  assert.match(await page.innerText("#explanation h2 + .notice"), /deny prefix in \[192.0.2.0\/24\]\W*$/);
});

test("a rollback can restore the inventory, and cancelling it keeps its options", async () => {
  const version = await deployFiles(createPolicy());
  cluster.writeFile("links.csv", `${NETWORK["links.csv"]}edge-1,edge-2\n`);
  await cluster.runCommand("network", "update", ".", `--base-version=${version}`);
  await openView("History");
  await page.fill("#old-version", String(version));
  await page.fill("#new-version", String(version + 1));
  await clickButton("Compare");
  await waitForText("#history-detail tr", /links.*edge-1.*edge-2/);
  await page.check("#rollback-inventory");
  await page.locator("#rollback-overrides").getByLabel("Allow lost routes").check();
  dismissNextDialog();
  await clickButton(`Roll back: version ${version}`);
  await clickButton(`Roll back: version ${version}`);
  await waitForText("#history-verdict .badge", "deployed");
  const { verdict } = await readNewestVersion();
  assert.deepEqual([verdict.inventory_diff?.links.removed_count, verdict.overrides.allow_loss], [1, true]);
});

test("files are found by name, and edited ones are marked", async () => {
  await resetPolicy(createPolicy());
  await editDraft("10.0.0.0/8", "11.0.0.0/8");
  const listLabels = () => page.locator("#file option").allTextContents();
  assert.deepEqual(await listLabels(), ["hops.mr", "policy.mr (edited)"]);
  await page.reload();
  await waitForText("#draft-state", "edited");
  assert.deepEqual(await listLabels(), ["policy.mr (edited)", "hops.mr"]);
  await page.fill("#file-filter", "HOP");
  assert.deepEqual([await listLabels(), await readSource()], [["hops.mr"], createPolicy()["hops.mr"]]);
  await page.fill("#file-filter", "");
});

test("a version that arrives during the confirmation is named, and no diff reverts it", async () => {
  await verifyEdit();
  assert.ok(await page.locator("#overrides").getByLabel("Allow assertion violations").isDisabled());
  await page.locator("#overrides").getByLabel("Allow lost routes").check();
  await page.route("**/v1/rollouts", (route) => deployFiles(createPolicy("# race")).then(() => route.continue()), {
    times: 1,
  });
  await clickButton("Roll out");
  await waitForText("#verdict", "was committed after you confirmed this change");
  assert.equal(await page.locator("#verdict .source-diff").count(), 0);
});

test("a lookup names similar routers, and asks for a missing one", async () => {
  await explainRoute("edge-7", "192.0.2.1");
  await waitForText("#explanation", "Similar names: edge-1, edge-2.");
  await page.evaluate(() => (location.hash = "routes?destination=192.0.2.1"));
  await waitForText("#explanation", "Enter the router");
});

test("a stopped worker is not called silent, and the banner says whether rollouts are blocked", async () => {
  /** @type {{ nodes: (NodeStatus & { pid: number })[] }} */
  const { nodes } = await cluster.runCommand("status");
  process.kill(nodes.find(({ role }) => role === "worker")?.pid ?? NaN, "SIGTERM");
  await waitForText("#outage", /worker-1 is stopped\. Start or repair.*Rollouts are blocked: every worker/);
  await cluster.runCommand("cluster", "up", "--data-dir=cluster");
});

test("changes still work with one controller down", async () => {
  /** @type {{ nodes: (NodeStatus & { pid: number })[] }} */
  const { nodes } = await cluster.runCommand("status");
  const other = nodes.find(({ role, api_url }) => role === "controller" && !page.url().startsWith(api_url ?? ""));
  process.kill(other?.pid ?? NaN, "SIGKILL");
  await waitForText("#outage", "Changes still work");
});
