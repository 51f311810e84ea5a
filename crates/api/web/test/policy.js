// Replaces the cluster's policy from the command line, and the draft in the page.

import { clickButton, cluster, openView, page, readSource, writeSource } from "./browser.js";

/** @returns {Promise<VersionRecord>} */
export const readNewestVersion = async () => (await cluster.runCommand("history")).versions[0];

/** Deploys `files`, whose first is the root, and returns the version. @param {Record<string, string>} files */
export async function deployFiles(files) {
  for (const [name, text] of Object.entries(files)) cluster.writeFile(name, text);
  const options = [`--base-version=${(await readNewestVersion()).version}`, "--allow-loss"];
  return Number((await cluster.runCommand("rollout", Object.keys(files)[0], ...options)).version);
}

/** Waits until the page has loaded `version`, and returns it. @param {number} version */
export async function waitForVersion(version) {
  await page.evaluate(
    async ({ path, version }) => {
      const { addDraftListener, getNewestVersion } = await import(path);
      await new Promise((resolve, reject) => {
        const checkVersion = () => getNewestVersion().version >= version && resolve(null);
        addDraftListener(checkVersion);
        checkVersion();
        setTimeout(() => reject(new Error(`the page did not load version ${version}`)), 30_000);
      });
    },
    { path: "/draft.js", version },
  );
  return version;
}

/** Deploys `files`, opens them in the editor, and returns their version. @param {Record<string, string>} files */
export async function resetPolicy(files) {
  const version = await waitForVersion(await deployFiles(files));
  await openView("Policy");
  await clickButton("Load the newest version");
  return version;
}

/** @type {(oldText: string, newText: string, file?: string) => Promise<void>} */
export const editDraft = async (oldText, newText, file = "policy.mr") => {
  await page.selectOption("#file", file);
  await writeSource((await readSource()).replace(oldText, newText));
};
