// Two engineers review and deploy each other's changes. The tests run in order.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  browser,
  clickButton,
  cluster,
  explainRoute,
  openPage,
  openView,
  page,
  readSource,
  saveScreenshot,
  signIn,
  waitForText,
  writeSource,
} from "./browser.js";
import { deployFiles, editDraft, readNewestVersion, resetPolicy, waitForVersion } from "./policy.js";

const FILES = {
  "policy.mr": `let drained = ["sink"]
let bogons = prefixes("bogons.txt") orlonger
let customer = prefixes("customer.json")
let cost = distance(max = 10000) {
  originate 0
  extend if prefix in bogons or prefix in customer then prohibit else if neighbor.name in drained then add 100 else add 1
}
policy site = cost
`,
  "bogons.txt": "# né à Zürich 🌍\n192.0.2.0/24\n",
  "customer.json": '{ "NN": [\n  { "prefix": "203.0.113.0\\/24", "exact": true }\n] }\n',
};
const NETWORK = {
  "routers.csv": "name\nsource\na\nb\nsink\n",
  "links.csv": "router,neighbor\nsource,a\na,sink\nsource,b\nb,sink\n",
  "destinations.csv": "prefix,router\n10.3.1.0/24,sink\n10.3.2.0/24,sink\n10.4.0.0/16,sink\n",
};

/** The second engineer's tab. */
const colleague = await browser.newPage();
/** @param {string} name */
const clickAsColleague = (name) => colleague.getByRole("button", { name, exact: true }).click();

before(async () => {
  for (const [name, text] of Object.entries({ ...NETWORK, ...FILES })) cluster.writeFile(name, text);
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("ada", "deploy");
  colleague.on("dialog", (dialog) => dialog.accept());
  await colleague.goto(page.url());
  await colleague
    .getByLabel("Token")
    .fill((await cluster.runCommand("token", "create", "bob", "--right=deploy")).token);
  await clickAsColleague("Sign in");
});

test("a refusal names the edited entry, and an error in an export its line", async () => {
  await resetPolicy(FILES);
  await editDraft("🌍\n", "🌎\n10.3.0.0/16\n", "bogons.txt");
  await clickButton("Verify");
  await waitForText("#verdict .notice.bad", "bogons.txt:2 adds 10.3.0.0/16");
  await waitForText("#verdict .source-diff", "+# né à Zürich 🌎");
  await editDraft("113.0", "113.1", "customer.json");
  await waitForText("#diagnostics", /line 2: the prefix 203.0.113.1\/24 has host bits set.*customer.json:2/s);
});

test("a rollout with a syntax error keeps its lines, and is listed among the refusals", async () => {
  await resetPolicy(FILES);
  await editDraft("= cost", "= = cost");
  await clickButton("Roll out");
  await waitForText("#verdict pre mark", "=");
  await waitForText("#refusals", "policy.mr:8");
  assert.doesNotMatch(await page.innerText("#refusals"), /\^/);
  await clickButton("Dismiss");
});

test("adding to a colleague's list undoes nothing, and an edit that is already deployed makes no version", async () => {
  const createPolicy = (/** @type {string} */ names) => ({
    ...FILES,
    "policy.mr": FILES["policy.mr"].replace('"sink"', names),
  });
  await resetPolicy(createPolicy('"a"'));
  await editDraft('"a"', '"a", "b"');
  await clickButton("Verify");
  await waitForText("#verdict .badge", /^passed$/);
  assert.doesNotMatch(await page.innerText("#verdict"), /undoes/);
  const version = await waitForVersion(await deployFiles(createPolicy('"a", "b"')));
  await clickButton("Roll out");
  await waitForText("#verdict", `already as version ${version}`);
  assert.equal((await readNewestVersion()).version, version);
});

test("a lookup of a prefix that is no destination links to those within it", async () => {
  await explainRoute("source", "10.3.0.0/16");
  await waitForText("#explanation", "Destinations within it (2)");
  await openView("10.3.2.0/24");
  await waitForText("#explanation h2", "10.3.2.0/24 at source routed");
});

test("an edit goes through approval, a merge and a change of leader to its deployment", async () => {
  await resetPolicy(FILES);
  await editDraft("192.0.2.0/24", "192.0.2.0/24\n10.3.1.0/24", "bogons.txt");
  await page.fill("#message", "Filter customer 17");
  await page.fill("#attached", "max hops 2");
  await page.locator("#overrides").getByLabel("Allow lost routes").check();
  await clickButton("Verify");
  await waitForText("#editor-request", "open");
  await deployFiles({ ...FILES, "policy.mr": `# another change\n${FILES["policy.mr"]}` });
  await cluster.runCommand("approval", "require", "all");
  await waitForText("#editor-request", "needs 1 approval");
  await waitForText("#editor-approval", "needs a second author");
  for (const name of ["Roll out", "Approve", "Deploy this request"])
    assert.ok(await page.getByRole("button", { name, exact: true }).isDisabled(), name);

  await colleague.getByRole("link", { name: "Requests" }).click();
  await colleague.getByRole("link", { name: "Filter customer 17" }).click();
  await colleague.locator("#request-detail .source-diff", { hasText: "+10.3.1.0/24" }).waitFor();
  await clickAsColleague("Open in editor");
  await colleague.locator(".cm-content", { hasText: "10.3.1.0/24" }).waitFor();
  assert.deepEqual(await Promise.all(["#message", "#attached"].map((id) => colleague.inputValue(id))), [
    "Filter customer 17",
    "max hops 2",
  ]);
  await colleague.goBack();
  const approve = colleague.getByRole("button", { name: "Approve", exact: true });
  await approve.waitFor();

  /** @type {{ nodes: (NodeStatus & { pid: number })[] }} */
  const { nodes } = await cluster.runCommand("status");
  process.kill(nodes.find((node) => node.is_leader)?.pid ?? NaN, "SIGKILL");
  await approve.click();
  await waitForText("#editor-request", "Approved by bob");
  await saveScreenshot("request");
  await clickButton("Deploy this request");
  await waitForText("#verdict .badge", /^deployed$/);
  await waitForText("#draft-state", /^Based on version \d+$/);
  assert.match(await readSource(), /10.3.1.0\/24/);
  await colleague.locator("#request-detail .badge", { hasText: "since deployed as version" }).waitFor();
  const { author, source, verdict } = await readNewestVersion();
  assert.deepEqual(
    [author, verdict.authorization?.approvers, verdict.attached_assertions],
    ["ada", ["bob"], ["max hops 2"]],
  );
  assert.match(source.files["policy.mr"], /another change/);
});

test("an emergency needs no approval and is marked, and any other rollback becomes a request", async () => {
  const { version } = await readNewestVersion();
  await openView("History");
  await page.selectOption("#rollback-mode", "emergency");
  await clickButton(`Undo: version ${version}`);
  await waitForText("#versions .badge", "emergency");
  await waitForText("#history-verdict", `It ends the assertions that are attached to version ${version}.`);
  await page.selectOption("#rollback-mode", "request");
  await clickButton("Roll back: version 1");
  await waitForText("#history-verdict .request", "needs 1 approval");
  await clickButton("Close request");
  await waitForText("#history-verdict .request .badge", "closed");
});

test("an edit of the inventory survives a reload, opens for a colleague, and is deployed", async () => {
  await openView("Policy");
  await clickButton("Edit the inventory");
  await waitForText(".cm-content", "router,neighbor");
  await writeSource(`${await readSource()}a,b\n`);
  await page.fill("#message", "Connect a and b");
  await page.reload();
  await clickButton("Verify");
  await waitForText("#verdict", "added a b");

  await colleague.getByRole("link", { name: "Requests" }).click();
  await colleague.getByRole("link", { name: "Connect a and b" }).click();
  await clickAsColleague("Approve");
  await clickAsColleague("Open in editor");
  await colleague
    .locator("#file option:checked", { hasText: "inventory: links.csv (edited)" })
    .waitFor({ state: "attached" });
  await colleague.locator(".cm-line", { hasText: /^a,b$/ }).waitFor();
  await clickButton("Deploy this request");
  await waitForText("#verdict .badge", /^deployed$/);
  await waitForText("#draft-state", /^Based on version \d+$/);
  assert.equal((await readNewestVersion()).verdict.inventory_diff?.links.added_count, 1);
});

test("a change of the assertions takes effect with its approvals, and is in the history", async () => {
  cluster.writeFile("intent.txt", "max hops 7\n");
  await assert.rejects(cluster.runCommand("assertions", "set", "intent.txt"), { code: 1 });
  for (const tab of [page, colleague]) {
    await tab.getByRole("link", { name: "Requests" }).click();
    await tab.getByRole("link", { name: "set the assertions" }).click();
    await tab.locator("#request-detail", { hasText: "+max hops 7" }).waitFor();
    await tab.getByRole("button", { name: "Approve", exact: true }).click();
  }
  await waitForText("#request-detail .badge", "applied");
  await saveScreenshot("requests");
  await openView("History");
  await page.selectOption("#action-kind", "assertions");
  await waitForText("#actions tr", /admin(ada, bob|bob, ada)set the assertions/);
  await saveScreenshot("actions");
});
