// Each view of the page, on a generated network.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { before, test } from "node:test";
import {
  clickButton,
  cluster,
  explainRoute,
  openPage,
  openView,
  page,
  readEditor,
  saveScreenshot,
  signIn,
  waitForText,
  writeSource,
} from "./browser.js";
import { getPolicyPath } from "./cluster.js";

const MARKUP = '<img src="x" onerror="alert(1)"><b>bold</b>';

/** @param {string} name */
const readPolicy = (name) => readFileSync(getPolicyPath(name), "utf8");

before(() => cluster.startGenerated().then(openPage));

test("a wrong token shows no data", async () => {
  await page.getByLabel("Token").fill("wrong");
  await clickButton("Sign in");
  await waitForText("#alert", /token/);
  assert.equal(await page.locator(".region").count(), 0);
});

test("the overview agrees with the audit", async () => {
  await signIn("alice", "deploy");
  await waitForText("#totals .tile", (await cluster.runCommand("audit")).routed_count.toLocaleString("en-US"));
  await page.locator(".region.good", { hasText: "r03" }).click();
  await waitForText("#region-detail", /^r03: (\d+) of \1 routers live, v1/);
});

test("the editor shows a syntax error, and selects the culprit of a rejection", async () => {
  await openView("Policy");
  await waitForText("#proof h2", "accepted");
  await writeSource("policy broken = lex(");
  await waitForText("#diagnostics .notice.bad", "error");
  await writeSource(readPolicy("rejected/no-hop-count"));
  await waitForText("#proof tr", /= lexholdsfails/);
  await page.click("#diagnostics .notice.bad");
  assert.equal((await readEditor()).selection, "add link.delay_us");
  await saveScreenshot("rejected");
});

test("an overbroad filter is refused, and the explorer finds its rule", async () => {
  const rule = 'deny router.region == "r11"';
  await writeSource(readPolicy("accepted/rasmark").replace(/= (lex\(.*\))/, `= filter($1) { ${rule} }`));
  await clickButton("Roll out");
  await waitForText("#verdict h2", "refused");
  await waitForText("#verdict td", rule);
  await waitForText("#refusals .refusal", /^refused.*--allow 'loss/);
  await saveScreenshot("refused");
  await clickButton("Dismiss");
  await openView("Routes");
  await page.check("#use-draft");
  await explainRoute("r11-edge1", cluster.readFirstPrefix());
  await waitForText("#explanation td", rule);
  await waitForText("#explanation .region.bad", "r11");
  await saveScreenshot("prohibited");
  await page.uncheck("#use-draft");
});

test("the explorer draws the path that the command line gives", async () => {
  const { path } = await cluster.runCommand("explain", "r11-edge1", cluster.readFirstPrefix());
  await explainRoute("r11-edge1", cluster.readFirstPrefix());
  await waitForText("#explanation h2", "routed");
  assert.deepEqual(await page.locator(".hops code").allTextContents(), path);
  const regions = new Set(path.map((/** @type {string} */ router) => router.split("-")[0]));
  assert.deepEqual(new Set(await page.locator("#explanation .region.active .name").allTextContents()), regions);
  await saveScreenshot("route");
});

test("a verified policy rolls out, and its message stays text", async () => {
  const { diff } = await cluster.runCommand("verify", getPolicyPath("accepted/delay-first"));
  await openView("Policy");
  await writeSource(readPolicy("accepted/delay-first"));
  await clickButton("Verify");
  await waitForText("#verdict .tile", diff.changed_count.toLocaleString("en-US"));
  await waitForText("#verdict td", diff.traffic.links[0].link.router + diff.traffic.links[0].link.neighbor);
  await waitForText(
    "#verdict h2",
    `Latency falls by ${(-diff.latency.mean_change_us / 1000).toLocaleString("en-US")} ms`,
  );
  await saveScreenshot("verdict");
  await page.fill("#message", MARKUP);
  await clickButton("Roll out");
  await waitForText("#verdict h2", "deployed");
  await openView("History");
  await waitForText("#versions td", MARKUP);
});

test("a rollback deploys the old source", async () => {
  await clickButton("Roll back: version 1");
  await waitForText("#history-verdict h2", "deployed");
  const { versions } = await cluster.runCommand("history");
  assert.deepEqual([versions.length, versions[0].author, versions[0].source], [3, "alice", versions[2].source]);
  await waitForText("#versions td", "Roll back to version 1");
  await saveScreenshot("history");
});

test("events appear on the map", async () => {
  await openView("Network");
  await cluster.injectEvents("router-crash r05-core0\nisolate region=r09");
  await waitForText("#network-map .region.warning", "r05");
  await waitForText("#events", "isolate region=r09");
  await waitForText("#summary", "converged");
  assert.ok((await page.locator("#network-map .link.bad").count()) > 0);
  assert.ok((await page.locator("#plot .bar").count()) > 1);
  await saveScreenshot("network");
  await cluster.runCommand("inject", "--reset");
});

test("a rollout in progress names the worker that it waits for", async () => {
  const worker = (await cluster.runCommand("status")).nodes.at(-1);
  process.kill(worker.pid, "SIGSTOP");
  const rollout = cluster.runCommand("rollout", getPolicyPath("accepted/delay-first"), "--base-version=3");
  try {
    await waitForText("#nodes tr", new RegExp(`${worker.id}unreachable`));
    await waitForText("#rollouts td", worker.id);
    await saveScreenshot("rollout");
  } finally {
    process.kill(worker.pid, "SIGCONT");
  }
  await waitForText("#summary", `v${(await rollout).version}`);
});

test("a read token cannot submit, and a revoked one ends the session", async () => {
  await clickButton("Sign out");
  await signIn("bob", "read");
  await openView("Policy");
  assert.deepEqual([await page.isDisabled("#verify"), await page.isDisabled("#roll-out")], [true, true]);
  await waitForText("#editor-rights", /Verify needs .* "verify". Roll out needs .* "deploy"/);
  await cluster.runCommand("token", "revoke", "bob");
  await waitForText("#alert", "revoked");
  assert.doesNotMatch((await page.textContent("body")) ?? "", /bob|r03/);
  await signIn("carol", "deploy");
  assert.deepEqual([await page.innerText("#identity"), await page.isDisabled("#verify")], ["carol (deploy)", false]);
});
