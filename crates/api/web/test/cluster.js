// A real cluster in a temporary directory, for the browser tests.

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { networkInterfaces, tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const ROOT = join(import.meta.dirname, "../../../..");
const BINARY = process.env.METAROUTE_BINARY ?? join(ROOT, "target/debug/metaroute");
const SIZE = process.env.METAROUTE_FULL_SCALE ? [] : ["--routers=360", "--regions=12", "--destinations=1000"];

/** @param {string} name */
export const getPolicyPath = (name) => join(ROOT, `examples/policies/${name}.mr`);

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "metaroute-web-"));
  /** The processes of `startEncrypted`, by node ID. @type {Map<string, import("node:child_process").ChildProcess>} */
  #processes = new Map();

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

  /**
   * Starts two workers for the files in the directory, on an address of this machine that requires HTTPS.
   * @param {Map<string, { address: string, pid: number }>} namespaces The network namespace of each node that has one.
   */
  async startEncrypted(namespaces = new Map()) {
    const ids = ["controller-1", "controller-2", "controller-3", "worker-1", "worker-2"];
    const addresses = Object.values(networkInterfaces()).flat();
    const host = addresses.find((address) => address?.family === "IPv4" && !address.internal)?.address ?? "localhost";
    const getHost = (/** @type {string} */ id) => namespaces.get(id)?.address ?? host;
    const hosts = [`--controllers=${ids.slice(0, 3).map(getHost)}`, `--workers=${ids.slice(3).map(getHost)}`];
    await this.runCommand("cluster", "init", "--data-dir=cluster", `--port=${randomInt(10_000, 30_000)}`, ...hosts);
    for (const id of ids) {
      const parameters = ["node", "--config=cluster/cluster.toml", `--id=${id}`, `--data-dir=${id}`];
      const pid = namespaces.get(id)?.pid;
      const [program, ...rest] = [...(pid ? ["nsenter", `--target=${pid}`, "--net"] : []), BINARY, ...parameters];
      this.#processes.set(id, spawn(program, rest, { cwd: this.directory, stdio: "ignore" }));
    }
    await this.runCommand("rollout", "policy.mr", "--network=.");
  }

  /**
   * @param {string} id A node of `startEncrypted`.
   * @param {NodeJS.Signals} signal
   */
  signalNode(id, signal) {
    this.#processes.get(id)?.kill(signal);
  }

  async stop() {
    for (const child of this.#processes.values()) child.kill("SIGKILL");
    if (!this.#processes.size) await this.runCommand("cluster", "down", "--data-dir=cluster");
    rmSync(this.directory, { recursive: true, maxRetries: 3 });
  }

  /**
   * Runs the binary and returns its JSON output.
   * @param {string[]} parameters
   */
  async runCommand(...parameters) {
    const env = { ...process.env, METAROUTE_CLUSTER: "cluster/cluster.toml" };
    const options = { cwd: this.directory, env, maxBuffer: Infinity };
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
