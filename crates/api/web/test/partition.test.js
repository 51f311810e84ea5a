// Runs `partition.js` in a network namespace of its own, in which it may create others.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

const OPTIONS = ["--user", "--map-root-user", "--net"];
const skip =
  spawnSync("unshare", [...OPTIONS, "ip", "link", "add", "type", "veth"]).status !== 0 &&
  "`unshare` cannot create a veth pair";

test("a change is reviewed and deployed over HTTPS through a real partition", { skip }, () => {
  const env = { ...process.env, NODE_TEST_CONTEXT: undefined };
  const command = [process.execPath, "--test", join(import.meta.dirname, "partition.js")];
  const { status, stdout, stderr } = spawnSync("unshare", [...OPTIONS, ...command], { env, encoding: "utf8" });
  assert.equal(status, 0, stdout + stderr);
});
