// The parts of CodeMirror that the page uses. `build.rs` embeds their files.

export { defaultKeymap, history, historyKeymap } from "./codemirror/codemirror__commands.js";
export { Compartment, EditorState } from "./codemirror/codemirror__state.js";
export { EditorView, drawSelection, keymap, lineNumbers } from "./codemirror/codemirror__view.js";
