// Differences between policies. A policy can have 100 MB, so only its edits are sent, and fetched after the first load.

/** The result of `listEditedFiles` for the last base of each policy. @type {WeakMap<Sources, { base: Sources, names: string[] }>} */
const editedFiles = new WeakMap();

/** Lists the files of `sources` that `base` lacks, or has with another text. @type {(base: Sources, sources: Sources) => string[]} */
export const listEditedFiles = (base, sources) => {
  const cached = base === sources ? { base, names: [] } : editedFiles.get(sources);
  if (cached?.base === base) return cached.names;
  const names = Object.keys(sources.files).filter((name) => sources.files[name] !== base.files[name]);
  editedFiles.set(sources, { base, names });
  return names;
};

/** The editor has the CSV files of an inventory among those of the policy, under names with this prefix. */
const INVENTORY_PREFIX = "inventory: ";

/** @param {string} name */
export const isInventoryFile = (name) => name.startsWith(INVENTORY_PREFIX);

/** `tables` has the text of each table, by name. @type {(sources: Sources, tables: Record<string, string | null>) => Sources} */
export const addInventory = (sources, tables) => {
  const files = Object.entries(tables).flatMap(([name, text]) =>
    text ? [[`${INVENTORY_PREFIX}${name}.csv`, text]] : [],
  );
  return { ...sources, files: { ...sources.files, ...Object.fromEntries(files) } };
};

/** Returns the tables of the inventory of `sources`, if it differs from that of `base`. @type {(base: Sources, sources: Sources) => object | undefined} */
export const findEditedInventory = (base, sources) => {
  const names = Object.keys({ ...base.files, ...sources.files }).filter(isInventoryFile);
  if (names.every((name) => base.files[name] === sources.files[name])) return;
  const getTable = (/** @type {string} */ name) => name.slice(INVENTORY_PREFIX.length, -".csv".length);
  return Object.fromEntries(names.map((name) => [getTable(name), sources.files[name] || undefined]));
};

/** @param {string} text */
const encodeText = (text) => new TextEncoder().encode(text);

/** @type {(text: string, index: number) => boolean} */
const isInsideCharacter = (text, index) => (text.charCodeAt(index) & 0xfc00) === 0xdc00;

/** @type {(oldText: string, newText: string) => TextEdit} */
const encodeTextEdit = (oldText, newText) => {
  const length = Math.min(oldText.length, newText.length);
  let [start, endCount] = [0, 0];
  while (start < length && oldText.charCodeAt(start) === newText.charCodeAt(start)) start++;
  if (isInsideCharacter(newText, start)) start--;
  const getCode = (/** @type {string} */ text) => text.charCodeAt(text.length - 1 - endCount);
  while (start + endCount < length && getCode(oldText) === getCode(newText)) endCount++;
  const end = newText.length - endCount + Number(isInsideCharacter(newText, newText.length - endCount));
  const [startLength, endLength, oldLength] = [newText.slice(0, start), newText.slice(end), oldText].map(
    (text) => encodeText(text).length,
  );
  return [[0, startLength], newText.slice(start, end), [oldLength - endLength, oldLength]];
};

/** Returns the policy of `sources` as an edit of `base`. @type {(base: VersionSource, sources: Sources) => PolicyEdit} */
export const encodePolicyEdit = ({ version, source }, sources) => {
  const removedNames = Object.keys(source.files).filter(
    (name) => !Object.hasOwn(sources.files, name) && !isInventoryFile(name),
  );
  const edits = listEditedFiles(source, sources)
    .filter((name) => !isInventoryFile(name))
    .map((name) => [name, encodeTextEdit(source.files[name] ?? "", sources.files[name])]);
  return {
    version,
    root: sources.root,
    files: Object.fromEntries([...removedNames.map((name) => [name, null]), ...edits]),
  };
};

/** `base` is the policy of the edit's version. @type {(base: Sources, edit: PolicyEdit) => Sources} */
export const applyPolicyEdit = (base, { root, files: edits }) => {
  const files = { ...base.files };
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  for (const [name, edit] of Object.entries(edits)) {
    const bytes = encodeText(files[name] ?? "");
    if (!edit) delete files[name];
    else
      files[name] = edit
        .map((part) => (typeof part === "string" ? part : decoder.decode(bytes.subarray(...part))))
        .join("");
  }
  // The file selector and the search follow the order of the names.
  const hasNewFile = Object.keys(edits).some((name) => !Object.hasOwn(base.files, name));
  return {
    root,
    files: hasNewFile ? Object.fromEntries(Object.entries(files).sort(([a], [b]) => (a < b ? -1 : 1))) : files,
  };
};
