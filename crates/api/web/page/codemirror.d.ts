// The types of `codemirror.js`, from the npm packages of the same versions.

export { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
export { Compartment, EditorState } from "@codemirror/state";
export { EditorView, drawSelection, keymap, lineNumbers } from "@codemirror/view";
