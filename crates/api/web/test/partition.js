// Each node has its own network namespace and address. `partition.test.js` runs this file.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { after, test } from "node:test";

const FILES = {
  "routers.csv": "name\na\nb\n",
  "links.csv": "router,neighbor\na,b\n",
  "destinations.csv": "prefix,router\n10.0.0.0/8,a\n",
  "policy.mr": "policy site = distance(max = 20) { originate 0  extend add 1 }\n",
};

/** Runs `ip` in the namespace of the process `pid`. @type {(pid: number, ...commands: string[]) => void} */
const configureNetwork = (pid, ...commands) =>
  void execFileSync("nsenter", [`--target=${pid}`, "--net", "ip", "-batch", "-"], { input: commands.join("\n") });

/** @param {number} number */
async function createNamespace(number) {
  const holder = spawn("unshare", ["--net", "sh", "-c", "echo && exec cat"]);
  await once(holder.stdout, "data");
  const [pid, address] = [holder.pid ?? NaN, `10.99.0.${number}`];
  configureNetwork(process.pid, `link add port${number} up master switch type veth peer name eth0 netns ${pid}`);
  configureNetwork(pid, `address add ${address}/24 dev eth0`, "link set eth0 up", "link set lo up");
  return { pid, address, holder };
}

writeFileSync("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
configureNetwork(
  process.pid,
  "link set lo up",
  "link add switch up type bridge",
  "address add 10.99.0.254/24 dev switch",
);
const ids = ["controller-1", "controller-2", "controller-3", "worker-1", "worker-2"];
const namespaces = new Map();
for (const [index, id] of ids.entries()) namespaces.set(id, await createNamespace(index + 1));
after(() => namespaces.forEach(({ holder }) => holder.kill()));
// Chromium cancels its requests when an address changes, so it starts once they are set.
const { browser, clickButton, cluster, openPage, openView, page, signIn, waitForText } = await import("./browser.js");
const { editDraft, readNewestVersion } = await import("./policy.js");

/** Cuts a node off from the others, or reconnects it. The browser still reaches it. @type {(id: string, verb: "add" | "delete") => void} */
const changeBlackholes = (id, verb) =>
  configureNetwork(
    namespaces.get(id).pid,
    ...ids.filter((other) => other !== id).map((other) => `route ${verb} blackhole ${namespaces.get(other).address}`),
  );

test("the page of a leader that is cut off says so, and its request is deployed on the other side", async () => {
  for (const [name, text] of Object.entries(FILES)) cluster.writeFile(name, text);
  await cluster.startEncrypted(namespaces);
  await openPage();
  /** @type {Status} */
  const { nodes } = await cluster.runCommand("status");
  const [leader, follower] = [true, false].map((isLeader) => nodes.filter((node) => node.is_leader === isLeader)[0]);
  assert.match(leader.api_url ?? "", /^https:\/\/10\.99\./);
  await page.goto(leader.api_url ?? "");
  await signIn("ada", "deploy");
  const { token } = await cluster.runCommand("token", "create", "bob", "--right=deploy");
  await cluster.runCommand("approval", "require", "all");
  await openView("Policy");
  await editDraft("max = 20", "max = 30");
  await page.fill("#message", "Allow longer paths");
  await clickButton("Verify");
  await waitForText("#editor-request", "needs 1 approval");

  changeBlackholes(leader.id, "add");
  await waitForText("#alert", /2 of 3 controllers are down or cut off.*they may still deploy changes/);
  assert.equal(await page.locator(`#alert a[href^="${follower.api_url}"]`).count(), 1);
  const colleague = await browser.newPage({ ignoreHTTPSErrors: true });
  colleague.on("dialog", (dialog) => dialog.accept());
  await colleague.goto(`${follower.api_url}/#requests`);
  await colleague.getByLabel("Token").fill(token);
  await colleague.getByRole("button", { name: "Sign in" }).click();
  await colleague.getByRole("link", { name: "Allow longer paths" }).click();
  await colleague.getByRole("button", { name: "Approve" }).click();
  await colleague.getByRole("button", { name: "Deploy this request" }).click();
  await colleague.locator("#request-detail .badge", { hasText: "since deployed as version 2" }).waitFor();
  await colleague.locator("#outage", { hasText: "Changes still work" }).waitFor();
  assert.doesNotMatch(await page.innerText("#verdict"), /deployed/);

  changeBlackholes(leader.id, "delete");
  await waitForText("#verdict .badge", /^deployed$/);
  await waitForText("#draft-state", /^Based on version 2$/);
  assert.deepEqual((await readNewestVersion()).verdict.authorization?.approvers, ["bob"]);

  changeBlackholes("worker-2", "add");
  await colleague.locator("#outage", { hasText: /Rollouts are blocked: .*worker-2/ }).waitFor();
});
