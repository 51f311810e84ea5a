// The Chromium page and the cluster of one test file. Its tests share them, and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

export const cluster = new Cluster();
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
export const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ignoreHTTPSErrors: true });
/** Script errors, violations of the content security policy and external requests. @type {string[]} */
const faults = [];
let url = "";
let acceptsNextDialog = true;

export const dismissNextDialog = () => void (acceptsNextDialog = false);

/** @param {string} name */
export const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
/** @param {string} name */
export const openView = (name) => page.getByRole("link", { name, exact: true }).click();
/** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
export const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** @param {string} name */
export async function saveScreenshot(name) {
  const directory = process.env.METAROUTE_SCREENSHOTS;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** @type {(name: string, right: Right) => Promise<void>} */
export const signIn = async (name, right) => {
  await page.getByLabel("Token").fill((await cluster.runCommand("token", "create", name, "--right", right)).token);
  await clickButton("Sign in");
  await waitForText("#identity", name);
};

/**
 * @param {string} router
 * @param {string} destination
 */
export async function explainRoute(router, destination) {
  await openView("Routes");
  await page.fill("#router", router);
  await page.fill("#destination", destination);
  await clickButton("Explain");
}

/** Opens the page of a follower in the started cluster. */
export async function openPage() {
  const { nodes } = await cluster.runCommand("status");
  url = nodes.find((/** @type {NodeStatus} */ node) => node.role === "controller" && !node.is_leader).api_url;
  page.on("dialog", (dialog) => {
    if (dialog.type() === "alert") faults.push(dialog.message());
    const response = acceptsNextDialog ? dialog.accept() : dialog.dismiss();
    acceptsNextDialog = true;
    return response;
  });
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(request.url()));
  await page.goto(url);
}

afterEach(() => assert.deepEqual(faults.splice(0), []));
after(() => Promise.all([browser.close(), cluster.stop()]));
