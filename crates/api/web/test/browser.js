// The Chromium page and the cluster of one test file. Its tests share them, and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

export const OVERVIEW_URL = "**/v1/overview";
export const cluster = new Cluster();
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
export const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
export const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ignoreHTTPSErrors: true });
/** Script errors, violations of the content security policy and external requests. @type {string[]} */
const faults = [];
/** The addresses of the controllers. @type {string[]} */
export let controllerUrls = [];
let acceptsNextDialog = true;

export const dismissNextDialog = () => void (acceptsNextDialog = false);

/** @param {string} name */
export const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
/** @param {string} name */
export const openView = (name) => page.getByRole("link", { name, exact: true }).click();
/** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
export const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** Returns the editor's text, its selected text, and the line that has the caret, up to the caret. */
export const readEditor = () =>
  page.locator(".cm-editor").evaluate(async (element, path) => {
    const { state } = (await import(path)).EditorView.findFromDOM(element);
    const { from, to } = state.selection.main;
    return {
      text: state.sliceDoc(),
      selection: state.sliceDoc(from, to),
      lineStart: state.sliceDoc(state.doc.lineAt(to).from, to),
    };
  }, "/codemirror.js");

/** @returns {Promise<string>} */
export const readSource = async () => (await readEditor()).text;

/** Replaces the text of the editor's file, as a user would. @param {string} text */
export async function writeSource(text) {
  await page.locator(".cm-content:not([aria-readonly])").click();
  await page.keyboard.press("ControlOrMeta+a");
  await page.keyboard.insertText(text);
}

/** Asserts that all of the first match is within the window. @param {string} selector */
export async function assertInViewport(selector) {
  const [box, size] = [await page.locator(selector).first().boundingBox(), page.viewportSize()];
  assert.ok(
    box &&
      size &&
      Math.min(box.x, box.y) > -1 &&
      box.x + box.width <= size.width &&
      box.y + box.height < size.height + 1,
    `${selector} is at ${JSON.stringify(box)} in ${JSON.stringify(size)}`,
  );
}

/** Replaces the status that the page gets, until `page.unroute(OVERVIEW_URL)`. @param {object} status */
export const replaceStatus = (status) =>
  page.route(OVERVIEW_URL, async (route) => {
    const response = await route.fetch({ headers: { ...route.request().headers(), "if-none-match": "" } });
    await route.fulfill({ json: { ...(await response.json()), status } });
  });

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
  /** @type {Status} */
  const { nodes } = await cluster.runCommand("status");
  controllerUrls = nodes
    .toSorted((left, right) => Number(left.is_leader) - Number(right.is_leader))
    .flatMap((node) => (node.role === "controller" && node.api_url) || []);
  page.on("dialog", (dialog) => {
    if (dialog.type() === "alert") faults.push(dialog.message());
    const response = acceptsNextDialog ? dialog.accept() : dialog.dismiss();
    acceptsNextDialog = true;
    return response;
  });
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => controllerUrls.includes(new URL(request.url()).origin) || faults.push(request.url()));
  await page.goto(controllerUrls[0]);
}

afterEach(() => assert.deepEqual(faults.splice(0), []));
after(() => Promise.all([browser.close(), cluster.stop()]));
