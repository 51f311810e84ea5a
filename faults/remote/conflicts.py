"""Predicts from the rules in docs/concurrent-edits.md whether two edits of one line each conflict."""

import re

from faults.history import Json

# The items that take one line. Two items of one list with an equal `key` are versions of one item.
ITEM_PATTERNS = {
    "branch": re.compile(r"if (?P<key>(?:(?!\bif\b).)+) then (?P<value>(?:(?!\bif\b).)+) else"),
    "row": re.compile(r'(?P<key>"[^"]*")(?::| =>) (?P<value>[^,]+),'),
    "unordered": re.compile(r"(?P<key>deny .+|.+ or)(?P<value>)"),
}
# A list is one token, because the merge compares its entries.
TOKEN_PATTERN = re.compile(r'"[^"]*"|\[[^\]]*\]|[\w./:]+|\S')
COMMENT_PATTERN = re.compile(r'("[^"]*")|#.*')
EQUALITY_PATTERN = re.compile(r'([\w.]+) == ("[^"]*"|\d+)')


def strip_comment(line: str) -> str:
    return COMMENT_PATTERN.sub(r"\1", line).strip()


def describe_line_edit(lines: list[str], start: int, end: int, added_lines: list[str]) -> Json | None:
    """Describes the replacement of `lines[start:end]` by `added_lines`, or returns None if no rule covers it."""
    removed, added = list(map(strip_comment, lines[start:end])), list(map(strip_comment, added_lines))
    if len(removed) == 1 and not added:
        return {"kind": "removal", "line_index": start}
    if len(removed) == len(added) == 1:
        old, new = TOKEN_PATTERN.findall(removed[0]), TOKEN_PATTERN.findall(added[0])
        numbers = {str(index): token for index, token in enumerate(new) if [token] != old[index : index + 1]}
        if len(old) == len(new) and numbers and all(map(str.isdigit, numbers.values())):
            return {"kind": "change", "line_index": start, "numbers": numbers}
    for kind, pattern in ITEM_PATTERNS.items():
        if not removed and len(added) == 1 and (match := pattern.fullmatch(added[0])):
            # The first line of a list identifies it.
            while start and pattern.fullmatch(strip_comment(lines[start - 1])):
                start -= 1
            return {"kind": kind, "line_index": start, **match.groupdict()}
    return None


def split_conjunction(condition: str) -> set[str]:
    is_flat = not re.search(r"\bor\b|\(", re.sub(r"\(\w+\)", "", condition))
    return set(condition.split(" and ")) if is_flat else {condition}


def predict_branch_conflict(first: Json, second: Json) -> bool | None:
    terms, other_terms = split_conjunction(first["key"]), split_conjunction(second["key"])
    attributes = [match[1] for match in map(EQUALITY_PATTERN.fullmatch, terms | other_terms) if match]
    if len(set(attributes)) < len(attributes):
        return False
    if first["line_index"] != second["line_index"]:
        return None
    if first["value"] == second["value"]:
        return None if terms == other_terms else False
    return True if terms <= other_terms or other_terms <= terms else None


def predict_conflict(first_span: Json, second_span: Json) -> bool | None:
    """Returns True if the edits of two spans must conflict, False if they must merge, and otherwise None."""
    first, second = first_span.get("line_edit"), second_span.get("line_edit")
    if not first or not second or first_span["path"] != second_span["path"]:
        return None
    kinds, is_same_line = {first["kind"], second["kind"]}, first["line_index"] == second["line_index"]
    if kinds == {"branch"}:
        return predict_branch_conflict(first, second)
    if kinds <= {"row", "unordered"}:
        if first["key"] != second["key"]:
            return False
        return True if is_same_line and first["value"] != second["value"] else None
    if kinds == {"change"} and is_same_line:
        differs = any(second["numbers"].get(index, number) != number for index, number in first["numbers"].items())
        return True if differs else None
    return True if kinds == {"change", "removal"} and is_same_line else None
