// A real cluster in a temporary directory, for the browser tests.

import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const ROOT = join(import.meta.dirname, "../../../..");
const BINARY = process.env.METAROUTE_BINARY ?? join(ROOT, "target/debug/metaroute");
const SIZE = process.env.METAROUTE_FULL_SCALE ? [] : ["--routers=360", "--regions=12", "--destinations=1000"];

/** @param {string} name */
export const getPolicyPath = (name) => join(ROOT, `examples/policies/${name}.mr`);

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "metaroute-web-"));

  async startGenerated() {
    await this.runCommand("generate", "--out=network", ...SIZE);
    await this.start("network", getPolicyPath("accepted/rasmark"), SIZE.length ? 3 : 8);
  }

  /**
   * @param {string} network
   * @param {string} policy
   * @param {number} workerCount
   */
  async start(network, policy, workerCount) {
    const options = [`--network=${network}`, `--policy=${policy}`, `--workers=${workerCount}`];
    await this.runCommand("cluster", "up", "--data-dir=cluster", ...options);
  }

  async stop() {
    await this.runCommand("cluster", "down", "--data-dir=cluster");
    rmSync(this.directory, { recursive: true });
  }

  /**
   * Runs the binary and returns its JSON output.
   * @param {string[]} parameters
   */
  async runCommand(...parameters) {
    const options = { cwd: this.directory, env: { ...process.env, METAROUTE_CLUSTER: "cluster/cluster.toml" } };
    return JSON.parse((await promisify(execFile)(BINARY, [...parameters, "--json"], options)).stdout);
  }

  /**
   * @param {string} name
   * @param {string} text
   */
  writeFile(name, text) {
    writeFileSync(join(this.directory, name), text);
  }

  /** @param {string} events */
  injectEvents(events) {
    this.writeFile("events.txt", events);
    return this.runCommand("inject", "events.txt");
  }

  readFirstPrefix() {
    return readFileSync(join(this.directory, "network/prefixes.txt"), "utf8").split("\n")[0];
  }
}
