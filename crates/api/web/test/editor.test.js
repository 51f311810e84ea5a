// Editing, merging and submitting a draft without damage to it, in wide and narrow windows.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  assertInViewport,
  clickButton,
  cluster,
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

const LIBRARY_RULE = 'deny router.name == "edge" and neighbor.name == "core"';
const FILES = {
  "routers.csv": "name\nedge\ncore\nowner\n",
  "links.csv": "router,neighbor,delay_us\nedge,core,2000\ncore,owner,2000\nedge,owner,1000\n",
  "destinations.csv": "prefix,router\n198.51.100.0/24,owner\n",
  "blocked.json": '{ "blocked": [\n  { "prefix": "203.0.113.0\\/24", "exact": true }\n] }\n',
  "library.mr": `let base = filter(distance(max = 20) { originate 0  extend add 1 }) { ${LIBRARY_RULE} }\n`,
  "policy.mr": `import "library.mr"

let blocked = prefixes("blocked.json")
let metric = distance(max = 900) {
  originate 0
  extend if prefix in [10.1.0.0/16] then add 10 else add 1
}

policy site = filter(lex(metric, base)) {
  deny prefix in blocked
}
`,
};

/** @returns {Promise<VersionRecord>} */
const readNewestVersion = async () => (await cluster.runCommand("history")).versions[0];

/** Deploys `edit` from the command line, and waits until the page has loaded it. @param {(text: string) => string} edit */
async function deployAsColleague(edit) {
  const base = await readNewestVersion();
  cluster.writeFile("policy.mr", edit(base.source.files["policy.mr"]));
  const { version } = await cluster.runCommand(
    "rollout",
    "policy.mr",
    `--base-version=${base.version}`,
    "--allow-loss",
  );
  await page.locator("#versions a", { hasText: `v${version}` }).waitFor({ state: "attached" });
  return version;
}

/** Replaces text in a new draft. @type {(oldText: string | RegExp, newText: string, file?: string) => Promise<void>} */
const startDraft = async (oldText, newText, file = "policy.mr") => {
  await openView("Policy");
  await clickButton("Load the newest version");
  await page.selectOption("#file", file);
  await writeSource((await readSource()).replace(oldText, newText));
};

before(async () => {
  for (const [name, text] of Object.entries(FILES)) cluster.writeFile(name, text);
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("alice", "deploy");
  await openView("Policy");
});

test("each Enter in the search field selects the next match, and edits nothing", async () => {
  await page.press(".cm-content", "ControlOrMeta+f");
  await page.keyboard.type("metric");
  for (const expected of ["let metric", "policy site = filter(lex(metric", "let metric"]) {
    await page.keyboard.press("Enter");
    assert.deepEqual(await readEditor(), { text: FILES["policy.mr"], selection: "metric", lineStart: expected });
  }
  assert.equal(await page.innerText("#draft-state"), "Based on version 1");
});

test("the caret stays when a colleague edits above and below it", async () => {
  for (const key of ["Escape", "ArrowRight"]) await page.keyboard.press(key);
  await deployAsColleague((text) => `# First\n# Second\n${text}# Last\n`);
  await page.keyboard.type("s");
  assert.match(await readSource(), /^# First[^]*let metrics = [^]*# Last\n$/);
});

test("search finds a prefix in a bgpq4 file", async () => {
  await page.fill("#search-text", "203.0.113.0/24");
  await page.keyboard.press("Enter");
  assert.equal(await page.inputValue("#file"), "blocked.json");
  await page.keyboard.press("Escape");
  await page.keyboard.type("192.0.2.0/24");
  const stored = (await readNewestVersion()).source.files["blocked.json"];
  assert.equal(await readSource(), stored.replace("203.0.113.0\\/24", "192.0.2.0/24"));
});

test("a conflict that was resolved by hand keeps that line, with undo and a choice of theirs", async () => {
  await startDraft("16] then add 10", "16, 10.2.0.0/16, 10.3.0.0/16] then add 20");
  const mine = await readSource();
  const version = await deployAsColleague((text) => text.replace("16] then add 10", "16, 10.3.0.0/16] then add 30"));
  const theirs = (await readNewestVersion()).source.files["policy.mr"];
  for (const { button, expected, undoMerge } of [
    { button: "Keep mine", expected: mine, undoMerge: () => page.keyboard.press("ControlOrMeta+z") },
    { button: "Take theirs", expected: theirs, undoMerge: () => clickButton("Undo the merge") },
  ]) {
    await clickButton("Merge into the draft");
    await clickButton(`${button} at each conflict`);
    await waitForText("#draft-state", `Based on version ${version}`);
    assert.equal(await readSource(), expected);
    await undoMerge();
    await waitForText("#draft-state", `Based on version ${version - 1}, edited`);
    assert.equal(await readSource(), mine);
  }
});

test("a reload during a rollout shows its outcome, and deploys it once", async () => {
  const { version } = await readNewestVersion();
  await startDraft("max = 900", "max = 901");
  // The cluster gets the request, and the page never gets the response.
  const response = new Promise((resolve) =>
    page.route("**/v1/rollouts", (route) => resolve(route.fetch()), { times: 1 }),
  );
  await clickButton("Roll out");
  await response;
  await page.reload();
  await waitForText("#verdict h2", `deployed site as version ${version + 1}`);
  await waitForText("#draft-state", new RegExp(`^Based on version ${version + 1}$`));
  assert.equal(await page.isDisabled("#roll-out"), true);
  assert.equal((await readNewestVersion()).version, version + 1);
});

test("the request ID is stored before the rollout is sent, because a tab that crashes is not unloaded", async () => {
  const { version } = await readNewestVersion();
  await startDraft(/max = 90\d/, "max = 902");
  const request = new Promise((resolve) => page.route("**/v1/rollouts", resolve, { times: 1 }));
  await page.evaluate(() => {
    document.getElementById("roll-out")?.addEventListener("click", () => {
      Object.assign(globalThis, { storageAtClick: JSON.stringify(sessionStorage) });
    });
  });
  await page.click("#roll-out");
  const route = await request;
  await route.continue();
  await waitForText("#draft-state", new RegExp(`^Based on version ${version + 1}$`));
  assert.match(await page.evaluate("storageAtClick"), new RegExp(route.request().postDataJSON().request_id));
});

test("a verdict separates the failures that get worse from those that get better", async () => {
  await startDraft(LIBRARY_RULE, 'deny router.name == "core" and neighbor.name == "edge"', "library.mr");
  await page.selectOption("#failure-kind", "link");
  await clickButton("Verify");
  await waitForText("#verdict .notice", "Of 3 failures, the change makes 1 worse and 1 better");
  await waitForText("#verdict .card:has-text('makes worse') tr", /^link core owner10/);
  await waitForText("#verdict .card:has-text('makes better') tr", /^link edge owner01/);
  await page.selectOption("#failure-kind", "");
});

test("a change of latency has a direction", async () => {
  await startDraft('"core"', '"owner"', "library.mr");
  await clickButton("Verify");
  await waitForText("#verdict .notice", "Latency rises by 3 ms");
  await waitForText("#verdict td", /^slower by 1 ms to/);
});

test("an old verdict has its author, time and age, and is not green", async () => {
  await openView("Link to this verdict");
  await waitForText("#history-detail .notice.good", /By alice, .*\d:\d\d.*under a minute ago/);
  const version = await deployAsColleague((text) => `${text}\n# later\n`);
  await page.clock.setSystemTime(Date.now() + 3 * 3600_000);
  await page.reload();
  await waitForText("#history-detail .notice.warning", new RegExp(`outdated.*3 hours ago.*Version ${version} was`));
  await page.clock.setSystemTime(Date.now());
});

test("an override keeps a semicolon and an apostrophe in a name", async () => {
  const allowances = ["loss from region=Cote d'Azur; Var", "leak from name=edge"];
  const flags = await page.evaluate(async (allow) => {
    const url = new URL("overrides.js", [...document.scripts].find(({ type }) => type === "module")?.src);
    const { OverrideControls, formatOverrides } = await import(String(url));
    const controls = new OverrideControls(document.createElement("div"));
    for (const allowance of allow) controls.addAllowance(allowance);
    return formatOverrides(controls.readOverrides());
  }, allowances);
  assert.equal(flags, String.raw`--allow 'loss from region=Cote d'\''Azur; Var' --allow 'leak from name=edge'`);
});

test("a bad field or URL gives no deserializer's message", async () => {
  for (const label of ["Allow losses within", "Allow selected findings"]) {
    await startDraft("902", "903");
    await page.locator("#overrides").getByLabel(label).fill("10.0.0.300");
    await clickButton("Verify");
    await waitForText("#verdict .bad", "10.0.0.300");
    assert.doesNotMatch(await page.innerText("#verdict"), /request body|column/);
  }
  for (const [query, text] of [
    ["version=abc", "abc"],
    ["base=-1&version=2", "-1"],
    ["version=1e30", "1e30"],
  ]) {
    await page.goto(new URL(`#history?${query}`, page.url()).href);
    await waitForText("#history-detail", `"${text}" is not a version`);
  }
});

for (const width of [1280, 390]) {
  test(`at ${width} px the culprit, the repair, the reason and the override are in view`, async () => {
    await page.setViewportSize({ width, height: 800 });
    await startDraft(/else add 1([^]*)lex\(metric, base\)/, "else add 0$1metric");
    await waitForText("#diagnostics .bad mark", "add 0");
    await page.locator("#source").evaluate((editor) => editor.scrollIntoView());
    for (const selector of ["mark", "pre:has-text('help:')"]) await assertInViewport(`#diagnostics .bad ${selector}`);
    await saveScreenshot(`culprit-${width}`);

    await startDraft("in blocked", "in [198.51.100.0/24]");
    await clickButton("Verify");
    await waitForText("#verdict h2", "refused");
    for (const selector of ["#verdict .notice pre", ".finding button", "#verify"]) await assertInViewport(selector);
    await saveScreenshot(`reason-${width}`);
    await clickButton("Allow this loss");
    await assertInViewport("#verify");
    await clickButton("Verify");
    await waitForText("#verdict .notice.good", "loss: allowed");

    await openView("History");
    assert.equal(await page.locator("#versions").evaluate((table) => table.scrollWidth - table.clientWidth), 0);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  });
}

test("a lost route lists each distinct reason, with the new rule first", async () => {
  const rule = 'deny router.name == "edge" and prefix in [198.51.0.0/16]';
  /** @param {string} label */
  const assertReasons = async (label) => {
    await waitForText("#explanation h2 + .notice", `${rule} (${label})`);
    await waitForText("#explanation .notice + .notice", LIBRARY_RULE);
  };
  await startDraft("in blocked", `in blocked\n  ${rule}`);
  const text = await readSource();
  await explainRoute("edge", "198.51.100.1");
  await page.check("#use-draft");
  await assertReasons("new in the draft");
  await page.uncheck("#use-draft");
  await assertReasons(`new in version ${await deployAsColleague(() => text)}, by admin`);
});
