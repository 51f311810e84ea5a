// A compiler's diagnostic or the gate's reason, laid out for any width.

import { createElement } from "./dom.js";

/** A run of the lines of a source excerpt, which start with a gutter such as `12 |`. */
const EXCERPT_PATTERN = /((?:^ *\d* \|.*\n?)+)/m;
/** A source line and the line that underlines a part of it, with the line number, the text, the indent, the carets and the label. */
const UNDERLINE_PATTERN = /^ *(\d+) \| ([ -~]*)\n +\| ( *)(\^+|-+)(?: ([^-^ ].*))?$/;

/** Replaces the carets under each line by a highlight, which can wrap. Any other excerpt scrolls. @param {string} text */
function createExcerpt(text) {
  const lines = text.replace(/^ +\|$\n?/gm, "").trimEnd();
  const matches = lines.split(/\n(?= *\d)/).map((pair) => pair.match(UNDERLINE_PATTERN));
  if (!matches.every((match) => match !== null)) return createElement("pre.excerpt", lines);
  return matches.map(([, lineNumber, line, indent, carets, label]) => {
    const [start, end] = [indent.length, indent.length + carets.length];
    return createElement(
      "pre.highlighted",
      createElement("span.muted", `${lineNumber} | `),
      [line.slice(0, start), createElement("mark", line.slice(start, end) || " "), line.slice(end)],
      label && ["\n", createElement("em", label)],
    );
  });
}

/** @param {string} text */
export const createDiagnostic = (text) =>
  text.split(EXCERPT_PATTERN).map((part, index) => (index % 2 ? createExcerpt(part) : createElement("pre", part)));
