// Drafts, verdicts and lookups while a colleague, events and failures change the network.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  OVERVIEW_URL,
  clickButton,
  cluster,
  explainRoute,
  openPage,
  openView,
  page,
  readSource,
  replaceStatus,
  saveScreenshot,
  signIn,
  waitForText,
  writeSource,
} from "./browser.js";

const FILES = {
  "routers.csv": ["name", "edge", "core", "owner", "transit", "other"],
  "links.csv": ["router,neighbor", "edge,core", "core,owner", "core,transit", "transit,other"],
  "destinations.csv": ["prefix,router", "198.51.100.0/24,owner", "198.51.100.0/25,other", "192.0.2.0/24,edge"],
  "policy.mr": [
    "let hops = distance(max = 20) { originate 0  extend add 1 }",
    "",
    "policy site = filter(hops) {",
    "  deny prefix in [10.0.0.0/8]",
    "}",
  ],
};
const LOSSY_RULE = 'deny router.name == "edge" and prefix in [198.51.100.0/25]';

/** @typedef {(text: string) => string} Edit */
/** @type {(maxHopCount: number) => Edit} */
const setMaximum = (maxHopCount) => (text) => text.replace(/max = \d+/, `max = ${maxHopCount}`);
/** @type {(rule: string) => Edit} */
const addRule = (rule) => (text) => text.replace(/^}/m, `  ${rule}\n}`);

/** @returns {Promise<VersionRecord & { text: string }>} */
async function readNewestVersion() {
  const [record] = (await cluster.runCommand("history")).versions;
  return { ...record, text: record.source.files[record.source.root] };
}

/** Deploys `edit` from the command line, and waits until the page has seen it. @param {Edit} edit */
async function deployAsColleague(edit) {
  const base = await readNewestVersion();
  cluster.writeFile("policy.mr", edit(base.text));
  const { version } = await cluster.runCommand(
    "rollout",
    "policy.mr",
    `--base-version=${base.version}`,
    "--allow-loss",
  );
  await waitForVersion(version);
  return version;
}

/** @param {number} version */
const locateVersion = (version) =>
  page.locator("#versions tr", { has: page.getByText(`v${version}`, { exact: true }) });
/** @param {number} version */
const waitForVersion = (version) => locateVersion(version).waitFor({ state: "attached" });
/** @param {string} label */
const locateOverride = (label) => page.locator("section:visible").getByLabel(label);
/** @param {Edit} edit */
const editDraft = async (edit) => writeSource(edit(await readSource()));

/** Applies `edit` to the newest version in the editor. @param {Edit} edit */
async function startDraft(edit) {
  await waitForVersion((await readNewestVersion()).version);
  await openView("Policy");
  await clickButton("Load the newest version");
  await editDraft(edit);
}

/** @type {(button: string, expectedState: string) => Promise<void>} */
const submitDraft = async (button, expectedState) => {
  await clickButton(button);
  assert.match(await page.innerText("#verdict .notice"), new RegExp(`^${expectedState}`));
};

before(async () => {
  for (const [name, lines] of Object.entries(FILES)) cluster.writeFile(name, `${lines.join("\n")}\n`);
  await cluster.start(".", "policy.mr", 2);
  await openPage();
  await signIn("alice", "deploy");
});

test("a colleague's rollout survives Verify and Roll out", async () => {
  await startDraft(setMaximum(21));
  await deployAsColleague(addRule("deny prefix in [172.16.0.0/12]"));
  await submitDraft("Verify", "passed");
  await waitForText("#merge-notice", "Version 2 is the newest");
  await waitForText("#verdict p", "The edits of version 1 were merged into version 2");
  await waitForText("#verdict h2", "1 added, 1 removed");
  await waitForText(".source-diff .good", "max = 21");
  await saveScreenshot("merge");
  await page.fill("#message", "Raise the limit");
  await submitDraft("Roll out", "deployed");
  const { text, message } = await readNewestVersion();
  assert.match(text, /max = 21[^]*172\.16/);
  await waitForText("#draft-state", /^Based on version 3$/);
  assert.match(await readSource(), /max = 21[^]*172\.16/);
  assert.deepEqual([message, await page.inputValue("#message")], ["Raise the limit", ""]);
});

test("a conflict names the version and author, and keeps the draft", async () => {
  await startDraft(setMaximum(22));
  const version = await deployAsColleague(setMaximum(23));
  for (const button of ["Verify", "Roll out"]) await submitDraft(button, "refused");
  await waitForText("#verdict pre", new RegExp(`version ${version}[^]*admin`));
  assert.doesNotMatch(await page.innerText("#verdict"), /were merged/);
  await saveScreenshot("conflict");
  assert.match(await readSource(), /max = 22/);
  assert.match((await readNewestVersion()).text, /max = 23/);
});

test("an edit of an old version does not undo the later ones", async () => {
  await openView("History");
  await locateVersion(1).getByText("Open in editor").click();
  await waitForText("#draft-state", /^Based on version 1$/);
  assert.equal(await page.isDisabled("#roll-out"), true);
  await editDraft(addRule("deny prefix in [192.168.0.0/16]"));
  await submitDraft("Roll out", "deployed");
  const { text } = await readNewestVersion();
  for (const expected of [/max = 23/, /172\.16/, /192\.168/]) assert.match(text, expected);
});

test("overrides and the verdict end with the source that they were for", async () => {
  for (const changeSource of [
    () => editDraft(setMaximum(24)),
    () => clickButton("Load the newest version"),
    () => deployAsColleague(setMaximum(25)),
  ]) {
    await startDraft(addRule(LOSSY_RULE));
    await locateOverride("Allow lost routes").check();
    await submitDraft("Verify", "passed");
    assert.equal(await locateOverride("Allow lost routes").isChecked(), true);
    await changeSource();
    assert.equal(await locateOverride("Allow lost routes").isChecked(), false);
    assert.doesNotMatch(await page.innerText("#verdict"), /passed/);
  }
});

test("an event outdates a verdict", async () => {
  await startDraft(setMaximum(26));
  await submitDraft("Verify", "passed");
  await cluster.injectEvents("router-crash edge");
  await waitForText("#verdict", /^The events in force changed/);
});

test("a loss that an event hides is shown with its state", async () => {
  await startDraft(addRule(LOSSY_RULE));
  await submitDraft("Verify", "refused");
  await waitForText("#verdict tr", /^Without events1/);
  await saveScreenshot("states");
  await cluster.runCommand("inject", "--reset");
});

test("each reason of the gate needs its own override, which the history records", async () => {
  await startDraft(addRule(`${LOSSY_RULE}\n  deny router.name == "misspelled"`));
  await submitDraft("Roll out", "refused");
  for (const expected of ["--allow 'loss", "--allow unknown-name"]) await waitForText("#verdict pre", expected);
  await locateOverride("Allow unknown names").check();
  await locateOverride("Allow losses within").fill("192.0.2.0/24");
  await submitDraft("Roll out", "refused");
  await locateOverride("Allow losses within").press("End");
  await page.keyboard.type(", 198.51.100.0/25");
  await submitDraft("Roll out", "deployed");
  await openView("History");
  await waitForText("#versions td", "--allow-loss-to 192.0.2.0/24,198.51.100.0/25 --allow unknown-name");
  await openView("Policy");
  assert.equal(await locateOverride("Allow unknown names").isChecked(), false);
});

test("the last verdict is removed when the editor follows a newer version", async () => {
  await waitForText("#verdict h2", "deployed");
  await deployAsColleague(setMaximum(27));
  assert.match(await readSource(), /max = 27/);
  assert.equal(await page.textContent("#verdict"), "");
});

test("a lookup shows where packets leave the route", async () => {
  await explainRoute("edge", "198.51.100.1");
  await waitForText("#explanation p", "core matches 198.51.100.0/25");
  await waitForText("#explanation .card:has-text('take another path') .path", /^edgecoretransitother$/);
});

test("a lookup follows a rollout", async () => {
  await deployAsColleague(addRule('deny router.name == "edge" and prefix in [198.51.100.0/24]'));
  await waitForText("#explanation h2", "prohibited");
});

test("an override holds for one rollback", async () => {
  const { version } = await readNewestVersion();
  await openView("History");
  await locateOverride("Allow lost routes").check();
  await locateVersion(1).getByRole("button", { name: "Roll back" }).click();
  await waitForText("#versions td", "Roll back to version 1");
  await waitForText("#history-verdict .notice", /It undoes version \d+ by/);
  await locateVersion(version).getByRole("button", { name: "Roll back" }).click();
  await waitForText("#history-verdict .notice.bad", "--allow 'loss");
});

test("a split, a mismatch and an unconfirmed version are named on every view", async () => {
  // Processes on one loopback interface cannot be partitioned, so the test edits the status.
  const outage = { workers: [], routers: [], links: [["core", "transit"]], partitions: [["worker-1"], ["worker-2"]] };
  const json = {
    ...(await cluster.runCommand("status")),
    converged: false,
    outage,
    mismatch: "3 routes differ",
    is_version_confirmed: false,
  };
  await replaceStatus(json);
  await waitForText("#summary", "mismatch incomplete split version unconfirmed");
  await waitForText("#outage .bad", "may have wrong routes: 3 routes differ");
  await waitForText("#outage", "worker-1 | worker-2");
  await page.unroute(OVERVIEW_URL);
});

test("the header does not say converged while the state is unknown", async () => {
  await waitForText("#summary", "converged");
  await page.context().setOffline(true);
  await waitForText("#summary", /^unknown$/);
  await page.context().setOffline(false);
  await waitForText("#summary", "converged");
});

test("a path through a dead worker's routers is not shown as routed", async () => {
  await explainRoute("edge", "198.51.100.1");
  await waitForText("#explanation h2", "routed");
  /** @type {Status} */
  const { nodes } = await cluster.runCommand("status");
  const worker = nodes.find((node) => node.routers.includes("transit"));
  assert.ok(worker?.pid);
  process.kill(worker.pid, "SIGKILL");
  await waitForText("#summary", "incomplete");
  await waitForText("#outage", worker.id);
  await page.locator("#explanation .hops").waitFor({ state: "attached" });
  assert.ok(!(await page.locator(".hops code").allTextContents()).includes("transit"));
  await page.check("#use-draft");
  await waitForText("#explanation h2", "down");
  await waitForText("#explanation .notice.bad", "transit");
  await saveScreenshot("outage");
});
