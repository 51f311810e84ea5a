// With many files and many workers, the page transfers and shows only what it needs.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  clickButton,
  cluster,
  explainRoute,
  openPage,
  openView,
  page,
  replaceStatus,
  signIn,
  waitForText,
  writeSource,
} from "./browser.js";
import { readNewestVersion, waitForVersion } from "./policy.js";

const FILE_COUNT = 10_000;
const MAX_BODY_BYTES = 100_000;
const names = Array.from({ length: FILE_COUNT }, (_, index) => `customer-${index}.mr`);
/** @type {(index: number, comment?: string) => string} */
const formatFile = (index, comment = "") => `${comment}let list_${index} = [11.${index >> 8}.${index & 255}.0/24]\n`;

before(async () => {
  names.forEach((name, index) => cluster.writeFile(name, formatFile(index)));
  const imports = names.map((name) => `import "${name}"\n`).join("");
  cluster.writeFile("policy.mr", `${imports}policy site = distance(max = 20) { originate 0  extend add 1 }\n`);
  cluster.writeFile("routers.csv", "name\na\nb\n");
  cluster.writeFile("links.csv", "router,neighbor\na,b\n");
  cluster.writeFile("destinations.csv", "prefix,router\n10.0.0.0/8,a\n");
  await cluster.start(".", "policy.mr", 1);
  await openPage();
  await signIn("ada", "deploy");
});

test("after the first load, no request and no response has the whole policy", async () => {
  await openView("Policy");
  assert.ok((await page.locator("#file option").count()) < 300);
  /** @type {Promise<[string, number]>[]} */
  const transfers = [];
  page.on("requestfinished", (request) =>
    transfers.push(request.sizes().then((sizes) => [request.url(), sizes.requestBodySize + sizes.responseBodySize])),
  );
  await page.fill("#file-filter", "customer-9876");
  await writeSource(formatFile(9876, "# mine\n"));
  await waitForText("#proof .badge", "accepted");
  cluster.writeFile(names[5], formatFile(5, "# theirs\n"));
  await waitForVersion((await cluster.runCommand("rollout", "policy.mr", "--base-version=1")).version);
  await clickButton("Verify");
  await waitForText("#verdict .badge", /^passed$/);
  await openView("Routes");
  await page.check("#use-draft");
  await explainRoute("b", "10.0.0.1");
  await waitForText("#explanation .badge", "routed");
  await openView("Policy");
  await clickButton("Merge into the draft");
  await waitForText("#draft-state", "Based on version 2");
  await clickButton("Roll out");
  await waitForText("#draft-state", "Based on version 3");

  assert.deepEqual(
    (await Promise.all(transfers)).filter(([, byteCount]) => byteCount > MAX_BODY_BYTES),
    [],
  );
  const { files } = (await readNewestVersion()).source;
  assert.deepEqual([files[names[5]], files[names[9876]]], [formatFile(5, "# theirs\n"), formatFile(9876, "# mine\n")]);
});

test("an incident of 1,000 workers leaves the views on the screen", async () => {
  // The test edits the response, because it cannot start that many workers.
  /** @type {Status} */
  const status = await cluster.runCommand("status");
  const workers = Array.from({ length: 1000 }, (_, index) => `worker-${index + 2}`);
  status.nodes.push(...workers.map((id) => ({ ...status.nodes[3], id, error: "the disk is full" })));
  Object.assign(status.outage, { workers, routers: ["a"], partitions: workers.map((id) => [id]) });
  await replaceStatus(status);
  await openView("Network");
  await waitForText("#nodes h2", "1,004");
  await waitForText("#outage", "990 more nodes report a fault");
  const [box, size] = [await page.locator("#outage").boundingBox(), page.viewportSize()];
  assert.ok(box && size && box.y + box.height < size.height, JSON.stringify(box));
  await page.getByLabel("Filter nodes").fill("worker-987");
  await waitForText("#nodes h2", "1 of 1,004");
});
