// The controls for what one request tells the gate to accept.

import { createElement, setContent } from "./dom.js";

/** @type {Overrides} */
export const NO_OVERRIDES = { allow_loss: false, allow_loss_to: [], allow: [] };

/** @type {Record<string, string>} */
const LABELS = {
  discard: "Allow discarded packets",
  diversion: "Allow diverted packets",
  loop: "Allow forwarding loops",
  leak: "Allow route leaks",
  "unknown-name": "Allow unknown names",
  truncation: "Allow a smaller RPKI export",
  overload: "Allow overloaded links",
  assertion: "Allow assertion violations",
};

/** A semicolon before a finding's name or at the end. Any other is part of a selector's value. */
const ALLOWANCE_SEPARATOR = new RegExp(`;(?=[\\s;]*(?:$|(?:loss|${Object.keys(LABELS).join("|")})(?:[\\s;]|$)))`, "i");

/** @param {string} value */
const quoteValue = (value) => (value.includes(" ") ? `'${value.replaceAll("'", "'\\''")}'` : value);

/** @type {(text: string, separator: string | RegExp) => string[]} */
const splitItems = (text, separator) =>
  text
    .split(separator)
    .map((item) => item.trim())
    .filter(Boolean);

/** Returns the command-line flags, by which the gate's reasons name the overrides. @param {Overrides} overrides */
export const formatOverrides = ({ allow_loss, allow_loss_to, allow }) =>
  [
    allow_loss && "--allow-loss",
    allow_loss_to.length > 0 && `--allow-loss-to ${quoteValue(allow_loss_to.join(","))}`,
    ...allow.map((allowance) => `--allow ${quoteValue(allowance)}`),
  ]
    .filter(Boolean)
    .join(" ");

/** Asks `question`, and names the overrides. @type {(question: string, overrides: Overrides) => boolean} */
export const confirmChange = (question, overrides) =>
  confirm([question, formatOverrides(overrides)].filter(Boolean).join("\n\nOverrides: "));

export class OverrideControls {
  /** Why the user may not accept a kind of finding, by its name. @type {Record<string, string>} */
  disabledReasons = {};

  /** Fills `container` with the controls. @param {HTMLElement} container */
  constructor(container) {
    /** @type {(type: string, label: string, flag: string) => HTMLInputElement} */
    const addInput = (type, label, flag) => {
      const input = Object.assign(document.createElement("input"), { type });
      const text = [label, createElement("code.muted", flag)];
      container.append(createElement("label.row", type === "checkbox" ? [input, text] : [text, input]));
      return input;
    };
    this.container = setContent(container);
    this.loss = addInput("checkbox", "Allow lost routes", "--allow-loss");
    this.allowances = Object.keys(LABELS).map((name) => ({
      name,
      input: addInput("checkbox", LABELS[name], `--allow ${name}`),
    }));
    this.prefixes = addInput("text", "Allow losses within prefixes", "--allow-loss-to");
    this.selective = addInput("text", "Allow selected findings, separated by semicolons", "--allow");
  }

  /** An empty `reason` leaves the override available. @type {(name: string, reason: string) => void} */
  disableAllowance(name, reason) {
    this.disabledReasons[name] = reason;
    const input = this.allowances.find((allowance) => allowance.name === name)?.input;
    Object.assign(input ?? {}, { disabled: Boolean(reason), title: reason });
  }

  /** Enters a value for `--allow`, as if the user had typed it. @param {string} allowance */
  addAllowance(allowance) {
    const overrides = this.readOverrides();
    this.showOverrides({ ...overrides, allow: [...new Set([...overrides.allow, allowance])] });
    this.container.dispatchEvent(new Event("input"));
    (this.allowances.find(({ name }) => name === allowance)?.input ?? this.selective).focus();
  }

  /** @returns {Overrides} */
  readOverrides() {
    return {
      allow_loss: this.loss.checked,
      allow_loss_to: splitItems(this.prefixes.value, ","),
      allow: [
        ...this.allowances.filter(({ input }) => input.checked).map(({ name }) => name),
        ...splitItems(this.selective.value, ALLOWANCE_SEPARATOR),
      ],
    };
  }

  /** @param {Overrides} overrides */
  showOverrides(overrides) {
    // Keeps a separator that the user has just typed.
    if (formatOverrides(overrides) === formatOverrides(this.readOverrides())) return;
    this.loss.checked = overrides.allow_loss;
    this.prefixes.value = overrides.allow_loss_to.join(", ");
    for (const { name, input } of this.allowances) input.checked = overrides.allow.includes(name);
    this.selective.value = overrides.allow.filter((allowance) => !(allowance in LABELS)).join("; ");
  }
}
