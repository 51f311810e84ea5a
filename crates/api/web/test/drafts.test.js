// What the page says about a draft, a verdict or a version describes exactly that. Each test can run alone.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import {
  clickButton,
  cluster,
  controllerUrls,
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
  "routers.csv": "name\nedge\ncore\nowner\n",
  "links.csv": "router,neighbor,delay_us\nedge,core,2000\ncore,owner,2000\nedge,owner,1000\n",
  "destinations.csv": "prefix,router\n198.51.100.0/24,owner\n192.0.2.0/24,owner\n203.0.113.0/24,owner\n",
  "demands.csv": "router,destination,mbps\nedge,203.0.113.0/24,10\n",
};
const POLICY = {
  "policy.mr": `let blocked = prefixes("blocked.txt")
let hops = distance(max = 20) { originate 0  extend add 1 }

policy site = filter(hops) {
  deny prefix in [10.0.0.0/8]
  deny prefix in blocked and router.name == "core"
}
`,
  "blocked.txt": "172.16.0.0/12\n",
};

/** @type {(oldText: string | RegExp, newText: string) => typeof POLICY} */
const editPolicy = (oldText, newText) => ({ ...POLICY, "policy.mr": POLICY["policy.mr"].replace(oldText, newText) });
const locateLossOverride = () => page.locator("#overrides").getByLabel("Allow lost routes");
/** Returns the next request to `path`, unsent. @type {(path: string) => Promise<import("playwright-core").Route>} */
const interceptRequest = (path) => new Promise((resolve) => page.route(`**/v1/${path}`, resolve, { times: 1 }));

/** Opens the version before the newest in the editor, and returns it. */
async function openOldVersion() {
  const version = await resetPolicy(POLICY);
  await waitForVersion(await deployFiles(editPolicy("20", "21")));
  await openView("History");
  await clickButton(`Open in editor: version ${version}`);
  await waitForText("#draft-state", `Based on version ${version}`);
  return version;
}

before(async () => {
  for (const [name, text] of Object.entries({ ...NETWORK, ...POLICY })) cluster.writeFile(name, text);
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("alice", "deploy");
});

test("a draft with a syntax error is not merged", async () => {
  await resetPolicy(POLICY);
  await editDraft("20)", "21");
  const version = await deployFiles(editPolicy("10.0.0.0/8", "11.0.0.0/8"));
  await clickButton("Merge into the draft");
  await waitForText("#conflicts", "policy.mr has a syntax error: fix it");
  assert.equal(await page.locator("#conflicts button").count(), 0);
  await editDraft("21", "21)");
  await clickButton("Merge into the draft");
  await waitForText("#draft-state", `Based on version ${version}, edited`);
  assert.match(await readSource(), /max = 21[^]*11\.0/);
});

test("an unedited old version does not get the verdict of the newest", async () => {
  const version = await openOldVersion();
  await clickButton("Verify");
  assert.match(await page.innerText("#verdict .notice"), new RegExp(`^The draft has no edit of version ${version}`));
});

for (const needsMerge of [false, true]) {
  test(`an override covers no later version, ${needsMerge ? "with" : "without"} an earlier merge`, async () => {
    const files = { ...editPolicy(/ {2}deny prefix in blocked.*\n/, ""), "blocked.txt": "192.0.2.0/24\n" };
    await resetPolicy(files);
    await editDraft("[10.0.0.0/8]", "blocked");
    if (needsMerge) {
      files["policy.mr"] = files["policy.mr"].replace("20", "21");
      await waitForVersion(await deployFiles(files));
    }
    await locateLossOverride().check();
    const request = interceptRequest("rollouts");
    await clickButton("Roll out");
    const route = await request;
    const version = await deployFiles({ ...files, "blocked.txt": "192.0.2.0/24\n# 198.51.100.0/24\n" });
    await route.continue();
    assert.match(await page.innerText("#verdict .notice"), new RegExp(`^Version ${version} was committed after`));
    await waitForVersion(version);
    await locateLossOverride().check();
    await clickButton("Roll out");
    await waitForText("#verdict h2", `deployed site as version ${version + 1}`);
    assert.match(Object.values((await readNewestVersion()).source.files).join(), /198\.51[^]*in blocked/);
  });
}

test("a merge into the draft shows a conflict of effects before it keeps both edits", async () => {
  const files = { ...editPolicy(/ {2}deny prefix in blocked.*\n/, ""), "blocked.txt": "192.0.2.0/24\n" };
  await resetPolicy(files);
  await editDraft("[10.0.0.0/8]", "blocked");
  await waitForVersion(await deployFiles({ ...files, "blocked.txt": "192.0.2.0/24\n198.51.100.0/24\n" }));
  await clickButton("Merge into the draft");
  await waitForText("pre.notice.bad", "prefix 198.51.100.0/24");
  await clickButton("Keep both edits, and correct the result");
  await page.locator("#newer-versions").waitFor({ state: "hidden" });
  await clickButton("Verify");
  await waitForText("#verdict", "deny prefix in blocked");
});

test("an edit of a file that the merged policy does not use is refused", async () => {
  await resetPolicy(POLICY);
  await editDraft("172.16", "172.32", "blocked.txt");
  const version = await deployFiles(editPolicy(/.*blocked.*\n/g, ""));
  await clickButton("Merge into the draft");
  await clickButton("Keep mine at each conflict");
  await clickButton("Roll out");
  assert.match(await page.innerText("#verdict .notice"), /^blocked.txt was edited, but the policy no longer uses it/);
  await page.selectOption("#file", "blocked.txt");
  for (const key of ["ControlOrMeta+a", "Delete"]) await page.press(".cm-content", key);
  await editDraft("20", "21");
  await clickButton("Roll out");
  await waitForText("#verdict h2", `deployed site as version ${version + 1}`);
  assert.deepEqual(Object.keys((await readNewestVersion()).source.files), ["policy.mr"]);
});

test("slower paths without traffic are called slower", async () => {
  await resetPolicy(POLICY);
  await editDraft("[10.0.0.0/8]", '[192.0.2.0/24] and router.name == "edge" and neighbor.name == "owner"');
  await clickButton("Verify");
  assert.match(await page.innerText("#verdict .notice"), /Latency rises on some paths, which carry no traffic/);
});

test("a silent controller times out, and the draft is said to stay in its tab", async () => {
  await resetPolicy(POLICY);
  await editDraft("20", "21");
  /** @type {Status} */
  const { nodes } = await cluster.runCommand("status");
  const pid = nodes.find((node) => node.api_url === controllerUrls[0])?.pid;
  assert.ok(pid);
  const request = interceptRequest("verify");
  await clickButton("Verify");
  const route = await request;
  process.kill(pid, "SIGSTOP");
  try {
    await route.continue();
    await waitForText("#verdict", /retrying.*does not answer/);
    await waitForText("#alert", "Your draft stays in this tab");
    assert.equal(await page.locator("#alert a[target=_blank]").count(), 2);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitForText("#verdict h2", "passed");
});

test("the reason of a rejection is its error, not a warning", async () => {
  await resetPolicy(POLICY);
  await editDraft("filter(hops)", "filter(distance(max = 9) { originate 0  extend add 0 })");
  await clickButton("Roll out");
  assert.match(await page.innerText("#refusals .refusal:has-text('rejected') p"), /^error/);
});

test("a verdict is withdrawn when its overrides change", async () => {
  await resetPolicy(POLICY);
  await editDraft("10.0.0.0/8", "192.0.2.0/24");
  await locateLossOverride().check();
  await clickButton("Verify");
  await waitForText("#verdict h2", "passed");
  await locateLossOverride().uncheck();
  assert.match(await page.innerText("#verdict"), /^The overrides changed/);
});

test("a verdict is withdrawn when the stored assertions change", async (context) => {
  await resetPolicy(POLICY);
  await editDraft("20", "21");
  await clickButton("Verify");
  await waitForText("#verdict h2", "passed");
  cluster.writeFile("intent.txt", "max hops 5\n");
  await cluster.runCommand("assertions", "set", "intent.txt");
  context.after(() => cluster.runCommand("assertions", "clear"));
  await waitForText("#verdict", /^The stored assertions changed/);
  await clickButton("Verify");
  await waitForText("#verdict td", "max hops 5");
});

test("a merge keeps a renamed root, and two replacements of one prefix conflict", async () => {
  await resetPolicy(POLICY);
  await editDraft("172.16", "172.32", "blocked.txt");
  await deployFiles({ "site.mr": POLICY["policy.mr"], "blocked.txt": "172.48.0.0/12\n" });
  await clickButton("Merge into the draft");
  await waitForText("#conflicts", /yours:.*172\.32[^]*theirs:.*172\.48/);
  await clickButton("Keep mine at each conflict");
  assert.deepEqual(await page.locator("#file option").allTextContents(), ["blocked.txt (edited)", "site.mr"]);
});

test("a draft over the storage quota is not replaced by an older one", async () => {
  await resetPolicy(POLICY);
  await editDraft("20", "21");
  await page.reload();
  await waitForText("#draft-state", "edited");
  await page.evaluate(() => {
    for (let length = 2 ** 23; length >= 2 ** 10; length /= 2) {
      try {
        sessionStorage.padding = (sessionStorage.padding ?? "") + "x".repeat(length);
      } catch {
        // A shorter text may still fit.
      }
    }
  });
  await editDraft("let", `# ${"x".repeat(2 ** 11)}\nlet`);
  await page.reload();
  await page.evaluate(() => sessionStorage.removeItem("padding"));
  await waitForText("#identity", "alice");
  assert.equal(await readSource(), POLICY["policy.mr"]);
  await waitForText("#lost-draft", "too large");
});

test("an unedited old version survives a reload", async () => {
  const version = await openOldVersion();
  await page.reload();
  await waitForText("#identity", "alice");
  assert.equal(await page.innerText("#draft-state"), `Based on version ${version}`);
});

test("typing during Verify edits the draft and cancels the request", async () => {
  await resetPolicy(POLICY);
  await editDraft("20", "21");
  const request = interceptRequest("verify");
  await clickButton("Verify");
  const route = await request;
  await page.locator(".cm-content").pressSequentially("# note");
  await route.continue();
  assert.match(await readSource(), /# note/);
  assert.equal(await route.request().response(), null);
  assert.equal(await page.textContent("#verdict"), "");
});

test("a merge can be undone after another deployment and a reload", async () => {
  const version = await resetPolicy(POLICY);
  await editDraft("20", "21");
  await deployFiles(editPolicy("20", "22"));
  await clickButton("Merge into the draft");
  await clickButton("Take theirs at each conflict");
  await waitForVersion(await deployFiles(editPolicy("20", "23")));
  await page.reload();
  await clickButton("Undo the merge");
  assert.equal(await page.innerText("#draft-state"), `Based on version ${version}, edited`);
  assert.match(await readSource(), /max = 21/);
});

test("a merged rollback is not called the restored source", async () => {
  const version = await openOldVersion();
  await deployFiles(editPolicy(/20([^]*)10\.0/, "21$0111.0"));
  await cluster.runCommand("rollback", String(version), `--base-version=${version + 1}`);
  await waitForVersion(version + 3);
  assert.equal(await page.innerText("#load-newest"), `Load version ${version + 3}`);
});

test("the heading of a truncated diff counts every line", async () => {
  await resetPolicy(POLICY);
  const prefixes = Array.from({ length: 20_000 }, (_, index) => `11.${index >> 8}.${index & 255}.0/24\n`);
  const version = await deployFiles({ ...POLICY, "blocked.txt": prefixes.join("") });
  await page.goto(new URL(`#history?version=${version}`, page.url()).href);
  await waitForText("#history-detail", "too large to show in full");
  assert.equal(
    await page.innerText("#history-detail h2:has-text('blocked.txt')"),
    "blocked.txt: 20,000 added, 1 removed",
  );
});

test("a reversal is introduced once", async () => {
  await resetPolicy(POLICY);
  await waitForVersion(await deployFiles(editPolicy("20", "21")));
  await editDraft("21", "20");
  await clickButton("Verify");
  assert.match(await page.innerText("#verdict strong:has-text('undoes')"), /^It undoes version/);
});

test("a conflict names the button that resolves it", async () => {
  await resetPolicy(POLICY);
  await editDraft("20", "21");
  await deployFiles(editPolicy("20", "22"));
  await clickButton("Roll out");
  assert.match(await page.innerText("#verdict .notice"), /^refused[^]*Merge into the draft/);
  await waitForText("#refusals", "cannot be merged");
  assert.doesNotMatch(await page.innerText("main"), /pull/);
});

test("the age of a verdict follows the clock", async (context) => {
  await resetPolicy(POLICY);
  await clickButton("Verify");
  await waitForText("#verdict", "under a minute ago");
  await page.clock.setSystemTime(Date.now() + 3 * 3600_000);
  context.after(() => page.clock.setSystemTime(Date.now()));
  await waitForText("#verdict", "3 hours ago");
});

test("a revoked token's draft is announced, and returns with its name", async () => {
  await resetPolicy(POLICY);
  await editDraft("20", "21");
  await cluster.runCommand("token", "revoke", "alice");
  await waitForText("#alert", /revoked.*Your draft stays in this tab/);
  await signIn("alice", "deploy");
  assert.match(await readSource(), /max = 21/);
});

test("a lookup merges the draft into the newest version", async () => {
  await resetPolicy(POLICY);
  await editDraft("let blocked", "# A comment moves the rules.\nlet blocked");
  const version = await waitForVersion(await deployFiles(editPolicy("10.0.0.0/8", "192.0.2.0/24")));
  await explainRoute("edge", "192.0.2.1");
  await page.check("#use-draft");
  await waitForText(
    "#explanation",
    new RegExp(`The policy in the editor, merged into version ${version}[^]*prohibited[^]*new in version ${version}`),
  );
});

/**
 * Selects Roll out, and fails its requests until the page stops repeating them. Queries of the verdict keep failing.
 * Returns a function that delivers the request to the cluster.
 * @param {import("node:test").TestContext} context
 */
async function interruptRollout(context) {
  context.after(() => Promise.all([page.unrouteAll(), page.clock.setSystemTime(Date.now())]));
  await page.route("**/v1/verdict?*", (route) => route.abort());
  const request = interceptRequest("rollouts");
  await clickButton("Roll out");
  const route = await request;
  await page.clock.setSystemTime(Date.now() + 3600_000);
  await route.abort();
  await waitForText("#verdict", "may still complete");
  const headers = { authorization: route.request().headers().authorization, "content-type": "application/json" };
  const options = { method: "POST", headers, body: route.request().postData() };
  return async (expectedOutcome = "deployed") => {
    const { state, kind } = await (await fetch(route.request().url(), options)).json();
    assert.equal(state ?? kind, expectedOutcome);
  };
}

for (const reloadsPage of [false, true]) {
  test(`an unconfirmed rollout becomes the base, ${reloadsPage ? "with" : "without"} a reload`, async (context) => {
    const version = await resetPolicy(POLICY);
    await editDraft("20", "21");
    const deliverRequest = await interruptRollout(context);
    if (reloadsPage) await page.reload();
    await deliverRequest();
    await waitForVersion(version + 1);
    assert.equal(await page.getAttribute(".cm-content", "aria-readonly"), "true");
    await page.unrouteAll();
    await waitForText("#draft-state", new RegExp(`^Based on version ${version + 1}$`));
    await waitForText("#verdict h2", `deployed site as version ${version + 1}`);
  });
}

test("a rollout that arrives late is not merged with a later edit of its draft", async (context) => {
  const version = await resetPolicy(POLICY);
  await editDraft("[10.0.0.0/8]", "[10.0.0.0/8, 11.0.0.0/8]");
  const deliverRequest = await interruptRollout(context);
  await page.unrouteAll();
  await editDraft("11.0.0.0/8", "12.0.0.0/8");
  await deliverRequest();
  for (const prefix of ["13.0.0.0/8", "14.0.0.0/8"]) {
    await clickButton("Roll out");
    assert.match(
      await page.innerText("#verdict .notice"),
      /^An earlier rollout of this draft reached the cluster late/,
    );
    await editDraft("[", `[${prefix}, `);
  }
  assert.equal((await readNewestVersion()).version, version + 1);
});

test("a rollout that never arrived can be edited and repeated", async (context) => {
  const version = await resetPolicy(POLICY);
  await editDraft("20", "21");
  await interruptRollout(context);
  await page.unrouteAll();
  await waitForText("#verdict", "no record of the rollout");
  await editDraft("21", "22");
  await clickButton("Roll out");
  await waitForText("#verdict h2", `deployed site as version ${version + 1}`);
});

for (const isInterrupted of [false, true]) {
  test(`a draft that did not compile can be corrected, ${isInterrupted ? "with" : "without"} an outage`, async (context) => {
    const version = await resetPolicy(POLICY);
    await editDraft("filter(hops)", "filter(hop_count)");
    if (isInterrupted) {
      const deliverRequest = await interruptRollout(context);
      await deliverRequest("bad_input");
      await page.unrouteAll();
    } else await clickButton("Roll out");
    await waitForText("#verdict .notice.bad", "hop_count");
    await editDraft("let hops", "let hop_count");
    await clickButton("Roll out");
    await waitForText("#verdict h2", `deployed site as version ${version + 1}`);
  });
}

test("a base that a restore discarded is refused, before and after a reload", async () => {
  // Only the admin token stays signed in across a restore.
  const token = readFileSync(join(cluster.directory, "cluster/credentials/admin.token"), "utf8").trim();
  await clickButton("Sign out");
  await page.getByLabel("Token").fill(token);
  await clickButton("Sign in");
  await resetPolicy(POLICY);
  await cluster.runCommand("cluster", "backup", "--out=backup");
  const version = await resetPolicy(editPolicy("20", "21"));
  await editDraft("21", "22");
  await cluster.runCommand("cluster", "down", "--data-dir=cluster");
  await cluster.runCommand("cluster", "restore", "backup", "--data-dir=cluster");
  await cluster.runCommand("cluster", "up", "--data-dir=cluster");
  await deployFiles(editPolicy("10.0.0.0/8", "11.0.0.0/8"));
  for (const reloadsPage of [false, true, true]) {
    if (reloadsPage) await page.reload();
    await waitForText("#discarded-base", `version ${version} is not in the history`);
    await clickButton("Roll out");
    assert.match(await page.innerText("#verdict .notice"), /a restore discarded it/);
    assert.match(await readSource(), /max = 22/);
  }
  await clickButton("Load the newest version");
  assert.match(await readSource(), /11\.0\.0\.0/);

  // The version now has 13 digits.
  const newestVersion = String((await readNewestVersion()).version);
  await openView("Network");
  await waitForText(".region text", new RegExp(`^v…${newestVersion.slice(-4)}$`));
  await waitForText("#totals .tile", newestVersion);
});
