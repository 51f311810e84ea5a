// Drafts of several files, merges, comparisons and URLs.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  assertInViewport,
  clickButton,
  cluster,
  dismissNextDialog,
  explainRoute,
  openPage,
  openView,
  page,
  readEditor,
  readSource,
  saveScreenshot,
  signIn,
  waitForText,
  writeSource,
} from "./browser.js";

const FILES = {
  "routers.csv": "name\nedge\ncore\nowner\n",
  "links.csv": "router,neighbor\nedge,core\ncore,owner\nedge,owner\n",
  "destinations.csv": "prefix,router\n198.51.100.0/24,owner\n",
  "hops.mr": "let hops = distance(max = 20) { originate 0  extend add 1 }\n",
  "policy.mr": 'import "hops.mr"\n\npolicy site = filter(hops) {\n  deny prefix in [10.0.0.0/8]\n}\n',
};
const LONG_URL = `https://tickets.example/${"x".repeat(400)}`;
let newestVersion = 1;

/** @type {(maxHopCount: number, message: string) => Promise<void>} */
const deployMaximum = async (maxHopCount, message) => {
  cluster.writeFile("hops.mr", FILES["hops.mr"].replace("20", String(maxHopCount)));
  const options = [`--base-version=${newestVersion}`, `--message=${message}`];
  newestVersion = (await cluster.runCommand("rollout", "policy.mr", ...options)).version;
};

/** @type {(file: string, oldText: string, newText: string) => Promise<void>} */
const editFile = async (file, oldText, newText) => writeSource((await readFile(file)).replace(oldText, newText));

/** @param {string} file */
async function readFile(file) {
  await page.selectOption("#file", file);
  return readSource();
}

before(async () => {
  for (const [name, text] of Object.entries(FILES)) cluster.writeFile(name, text);
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("alice", "deploy");
  await openView("Policy");
});

test("each file has its own undo history", async () => {
  await editFile("policy.mr", "10.0.0.0/8", "11.0.0.0/8");
  await editFile("hops.mr", "20", "21");
  await readFile("policy.mr");
  await page.press(".cm-content", "Control+z");
  assert.equal(await readFile("policy.mr"), FILES["policy.mr"]);
  await page.press(".cm-content", "Control+Shift+z");
  assert.match(await readFile("policy.mr"), /11\.0/);
  assert.match(await readFile("hops.mr"), /max = 21/);
});

test("search continues in the next file", async () => {
  await page.fill("#search-text", "FILTER(hops");
  await page.keyboard.press("Enter");
  assert.equal(await page.inputValue("#file"), "policy.mr");
  assert.equal((await readEditor()).selection, "filter(hops");
});

test("a reload restores the draft, its base and its message", async () => {
  await deployMaximum(30, "Longer paths");
  await page.fill("#message", "My change");
  await page.reload();
  await waitForText("#draft-state", "Based on version 1, edited");
  assert.match((await readFile("policy.mr")) + (await readFile("hops.mr")), /11\.0[^]*max = 21/);
  assert.equal(await page.inputValue("#message"), "My change");
});

test("a colleague's version is shown, and merges into the draft", async () => {
  await waitForText("#newer-changes .row", /^v2admin.*Longer paths$/);
  await waitForText("#newer-changes .good", "max = 30");
  await clickButton("Merge into the draft");
  await waitForText("#conflicts", /yours:.*max = 21[^]*theirs:.*max = 30/);
  await saveScreenshot("colleague");
  await editFile("hops.mr", "21", "20");
  await clickButton("Merge into the draft");
  await waitForText("#draft-state", "Based on version 2, edited");
  assert.match((await readFile("policy.mr")) + (await readFile("hops.mr")), /11\.0[^]*max = 30/);
  assert.equal(await page.inputValue("#message"), "My change");
});

test("a conflict can be resolved in favor of the draft", async () => {
  await editFile("hops.mr", "30", "31");
  await deployMaximum(32, LONG_URL);
  await clickButton("Merge into the draft");
  await clickButton("Keep mine at each conflict");
  await waitForText("#draft-state", "Based on version 3, edited");
  assert.match(await readFile("hops.mr"), /max = 31/);
});

test("a cancelled sign-out keeps the session, and a confirmed one removes the draft", async () => {
  dismissNextDialog();
  await clickButton("Sign out");
  await page.reload();
  await waitForText("#draft-state", "edited");
  await clickButton("Sign out");
  await signIn("bob", "deploy");
  assert.equal(await page.innerText("#draft-state"), "Based on version 3");
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /max = 31/);
});

test("a verdict shows new fragility, and its URL opens it", async () => {
  await editFile("policy.mr", "prefix in [10.0.0.0/8]", 'router.name == "edge" and neighbor.name == "core"');
  await page.selectOption("#failure-kind", "link");
  await clickButton("Verify");
  await openView("Link to this verdict");
  await page.reload();
  await waitForText("#history-detail h2", "passed");
  await waitForText("#history-detail .notice", "Of 3 failures, the change makes 1 worse and 0 better");
  await waitForText("#history-detail tr", /^link edge owner1/);
  await saveScreenshot("fragility");
  await page.goBack();
  await waitForText("#draft-state", "edited");
});

test("a lookup ignores case, and has a URL", async () => {
  await explainRoute("EDGE", "198.51.100.1");
  await waitForText("#explanation h2", "at edge");
  await explainRoute("core", "198.51.100.1");
  await page.reload();
  await waitForText("#explanation h2", "at core");
  await page.goBack();
  await waitForText("#explanation h2", "at edge");
});

test("an inventory change is marked, and its version has a URL", async () => {
  cluster.writeFile("destinations.csv", `${FILES["destinations.csv"]}192.0.2.0/24,edge\n`);
  newestVersion = (await cluster.runCommand("network", "update", ".", "--base-version=3")).version;
  await openView("History");
  await waitForText("#versions .badge", "inventory");
  await page.locator("#versions").getByRole("link", { name: "v4" }).press("Enter");
  await page.reload();
  await waitForText("#history-detail td", "192.0.2.0/24");
});

test("two versions are compared file by file", async () => {
  cluster.writeFile("policy.mr", FILES["policy.mr"].replace("10.0", "12.0"));
  await deployMaximum(33, "Both files");
  await page.fill("#old-version", "1");
  await page.fill("#new-version", "5");
  await page.keyboard.press("Enter");
  for (const file of ["policy.mr", "hops.mr"]) await waitForText("#history-detail h2", `${file}: 1 added, 1 removed`);
  await waitForText("#history-detail .source-diff .bad", "max = 20");
  await saveScreenshot("comparison");
  await page.fill("#new-version", "99");
  await page.keyboard.press("Enter");
  await waitForText("#history-detail", "version 99 does not exist");
});

test("a rollback in a long history shows its progress and outcome in the viewport", async () => {
  for (let maxHopCount = 34; maxHopCount < 40; maxHopCount++) await deployMaximum(maxHopCount, LONG_URL);
  await openView("History");
  await waitForText("#versions a", `v${newestVersion}`);
  assert.equal(await page.locator("#versions").evaluate((table) => table.scrollWidth - table.clientWidth), 0);
  /** @type {Promise<import("playwright-core").Route>} */
  const request = new Promise((resolve) => page.route("**/v1/rollouts", resolve, { times: 1 }));
  await page.locator("#rollback-overrides").getByLabel("Allow lost routes").check();
  await clickButton("Roll back: version 1");
  await assertInViewport("#history-verdict progress");
  await (await request).continue();
  await assertInViewport("#history-verdict .notice.good");
  for (const mark of ["rollback to v1", "override"]) await waitForText("#versions .badge", mark);
});

test("after a rollback the editor names its base, and offers the restored source", async () => {
  await clickButton("Open in editor: version 6");
  await waitForText("#draft-state", /^Based on version 6$/);
  await clickButton("Load the restored source of version 1");
  assert.equal(await readFile("hops.mr"), FILES["hops.mr"]);
});

test("a response that is not JSON gives no raw exception", async () => {
  await page.route("**/v1/verify", (route) => route.fulfill({ status: 502, body: "<html>" }), { times: 1 });
  await clickButton("Verify");
  await waitForText("#verdict", "does not answer");
  await waitForText("#verdict h2", "passed");
});
