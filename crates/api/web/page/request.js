// One change request: its state and approvals, and the buttons that review and deploy it.

import {
  describeMissingRight,
  fetchBaseInventory,
  fetchInventory,
  fetchVersion,
  requestJson,
  requestWithIdleTimeout,
  requestWrite,
} from "./api.js";
import { createSourceDiff, listChangedTables } from "./diff.js";
import {
  createBadge,
  createButton,
  createElement,
  createErrorNotice,
  createLink,
  createTime,
  setContent,
} from "./dom.js";
import { getDraft, getNewestVersion, updateDraft } from "./draft.js";
import { openVersion } from "./editor.js";
import { formatUrl } from "./location.js";
import { confirmChange } from "./overrides.js";
import { applyPolicyEdit } from "./sources.js";
import { showSubmission, submitChange } from "./submission.js";

const ADMIN_TOKEN_NAME = "admin";

/** @type {Identity} */
let identity = { name: "", right: "read" };
/** The panels that have been created since the last refresh, or were on the page then. @type {Set<RequestPanel>} */
const panels = new Set();

/** @param {Identity} value */
export const setReviewer = (value) => void (identity = value);

/** Fetches the state of each request that is in view. */
export async function refreshRequestPanels() {
  for (const panel of panels) if (!panel.element.isConnected) panels.delete(panel);
  await Promise.all([...panels].filter(({ element }) => element.checkVisibility()).map((panel) => panel.fetchStatus()));
}

/**
 * @param {Verdict | string} subject The verdict of an edit, or the ID of another kind of request.
 * @param {(request: ChangeRequest) => void} [onChange]
 */
export function createRequestPanel(subject, onChange) {
  const panel = new RequestPanel(subject, onChange);
  panel.fetchStatus().then(() => panels.add(panel));
  return panel.element;
}

/** @param {ChangeRequest} request */
export function createRequestBadge({ state, version, missing_approval_count: count }) {
  if (version) return createBadge("deployed", `deployed as version ${version}`);
  if (count) return createBadge("warning", `${state}, needs ${count} approval${count > 1 ? "s" : ""}`);
  return createBadge(state === "applied" ? "deployed" : state, state);
}

class RequestPanel {
  #summary = createElement("div.stack");
  #output = createElement("div.stack");
  element = createElement("div.card.stack.request", this.#summary, this.#output);
  /** The JSON text of the request on the page. */
  #shown = "";
  #isBusy = false;

  /**
   * @param {Verdict | string} subject
   * @param {(request: ChangeRequest) => void} [onChange]
   */
  constructor(subject, onChange) {
    this.verdict = typeof subject === "string" ? undefined : subject;
    this.id = typeof subject === "string" ? subject : subject.request_id;
    this.path = `requests/${encodeURIComponent(this.id ?? "")}`;
    this.onChange = onChange;
  }

  async fetchStatus() {
    try {
      /** @type {ChangeRequest} */
      const request = await requestWithIdleTimeout(this.path);
      this.#showRequest(request);
      if (request.version) await this.#finishDraft(request.version);
    } catch (error) {
      if (this.#isBusy) return;
      this.#shown = "";
      setContent(this.#summary, createErrorNotice(error));
    }
  }

  /** Ends the draft that this request was made from, as its own rollout would. @param {number} version */
  async #finishDraft(version) {
    const isDraft = () => getDraft().submission.verdict?.request_id === this.id;
    if (!isDraft()) return;
    const [{ verdict }] = (await requestJson(formatUrl("versions", { max_version: version, limit: 1 }))).versions;
    if (isDraft()) updateDraft({ submission: { verdict } });
  }

  /** @param {ChangeRequest} request */
  #showRequest(request) {
    const text = JSON.stringify([request, this.#isBusy]);
    if (text === this.#shown) return;
    this.#shown = text;
    const { id, author, time, subject, overrides, approvals, diff } = request;
    setContent(
      this.#summary,
      createElement(
        "h2",
        "Change request ",
        createLink(formatUrl("#requests", { id }), id),
        " ",
        createRequestBadge(request),
      ),
      createElement("p.message", `By ${author}, `, createTime(time), subject && `: ${subject}`),
      overrides && createElement("p", "Overrides: ", createElement("code", overrides)),
      approvals.map(({ name, time }) => createElement("p", `Approved by ${name}, `, createTime(time))),
      diff &&
        createSourceDiff({
          text: diff,
          changed_file_count: 0,
          added_line_count: 0,
          removed_line_count: 0,
          is_truncated: false,
        }),
      createElement("div.row", this.#createButtons(request)),
    );
    this.onChange?.(request);
  }

  /** @param {ChangeRequest} request */
  #createButtons(request) {
    const { verdict } = this;
    const isPending = ["open", "superseded"].includes(request.state);
    const isAuthor = identity.name === request.author;
    /** The button is disabled by the first of `reasons`. @type {(label: string, act: () => Promise<unknown>, ...reasons: (string | false)[]) => HTMLElement} */
    const createAction = (label, act, ...reasons) =>
      createButton(
        label,
        () => this.#runAction(request, act),
        [this.#isBusy && "An action is in progress.", ...reasons].find(Boolean) || "",
      );
    const sendReview = (/** @type {object} */ body) => requestWrite(`${this.path}/review`, body);
    return [
      isPending &&
        createAction(
          "Approve",
          // The hash is that of the verdict on the page.
          () => sendReview({ action: "approve", edit_hash: (verdict ?? request).edit_hash }),
          describeMissingRight(identity, "deploy", "An approval"),
          isAuthor && "A colleague must approve your change.",
          identity.name === ADMIN_TOKEN_NAME && "The shared admin token is no second author.",
          request.approvals.some(({ name }) => name === identity.name) && "You have approved it.",
        ),
      isPending &&
        verdict &&
        createAction(
          "Deploy this request",
          () => this.#deployRequest(verdict),
          describeMissingRight(identity, "deploy", "A rollout"),
          request.missing_approval_count > 0 && "It lacks an approval.",
        ),
      verdict &&
        getDraft().submission.verdict !== verdict &&
        createAction("Open in editor", () => this.#openRequest(verdict)),
      isPending &&
        createAction(
          "Close request",
          async () => confirm("Close this request? Nobody can deploy it then.") && sendReview({ action: "close" }),
          describeMissingRight(identity, isAuthor ? "verify" : "deploy", "Closing"),
        ),
    ];
  }

  /** @type {(request: ChangeRequest, act: () => Promise<unknown>) => Promise<void>} */
  #runAction = async (request, act) => {
    this.#isBusy = true;
    this.#showRequest(request);
    setContent(this.#output);
    await act().catch((error) => setContent(this.#output, createErrorNotice(error)));
    this.#isBusy = false;
    await this.fetchStatus();
  };

  /** @param {Verdict} verdict */
  async #deployRequest({ overrides }) {
    if (!confirmChange("Deploy exactly this edit to every router?", overrides)) return;
    const body = { verdict: this.id, request_id: crypto.randomUUID() };
    await submitChange(
      body.request_id,
      async () => body,
      (submission) => showSubmission(submission, this.#output),
    );
  }

  /** @param {Verdict} verdict */
  async #openRequest({ base_version, message = "", overrides, attached_assertions = [], inventory_diff }) {
    const newest = getNewestVersion();
    let base = base_version === newest.version ? newest : await fetchVersion(base_version, newest);
    const edit = await requestJson(`${this.path}/files`);
    if (!base) return;
    let sources = applyPolicyEdit(base.source, edit);
    if (listChangedTables(inventory_diff).length)
      [base, sources] = await Promise.all([fetchBaseInventory(base), fetchInventory(sources, `verdict=${this.id}`)]);
    openVersion(base, { sources, message, overrides, assertions: attached_assertions.join("; ") });
  }
}
