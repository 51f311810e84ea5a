"""A model of a policy in many files as sets of records, which shares no code with the cluster's merge."""

import ipaddress
import itertools
import json
import operator
import re
import shutil
import subprocess
from pathlib import Path

from faults.history import Json
from faults.remote.conflicts import describe_line_edit, predict_conflict, strip_comment

# A file's path, and one of its lines or of the entries of a bgpq4 list.
Record = tuple[str, str]
# The columns that form a record of an RPKI export. The cluster stores only these.
RPKI_HEADER = "ASN,IP Prefix,Max Length"
FILE_NAME_PATTERN = re.compile(r'(?<=["/])([^"/]+\.\w+)"')
PREFIX_PATTERN = re.compile(r"[0-9a-fA-F]*[.:][0-9a-fA-F.:]+/\d+")
# The file of each side and the prefix, if any, in the reason for a conflict of effects.
EFFECT_CONFLICT_PATTERN = re.compile(
    r"  yours:  (?P<local_path>[^:]+):.*\n  theirs: (?P<deployed_path>[^:]+):.*\n"
    r"  For (?:`.+` of )?a route(?: with prefix (?P<prefix>[^,]+))?.*, the merge "
)


def list_sources(directory: Path) -> list[Path]:
    """Returns the relative paths of the policy files in `directory`."""
    paths = (path.relative_to(directory) for path in directory.rglob("[!.]*") if path.is_file())
    return [path for path in paths if path.parts[0] != "network"]


def read_records(directory: Path, path: Path) -> set[Record]:
    text = (directory / path).read_text() if (directory / path).exists() else ""
    if text and path.suffix == ".json":
        lines = [json.dumps(entry, sort_keys=True) for entries in json.loads(text).values() for entry in entries]
    elif text.startswith(RPKI_HEADER):
        lines = [",".join(line.split(",")[:3]) for line in text.splitlines()]
    else:
        # A merge may put the operands that two edits append on one line.
        lines = text.replace(" or (", "\nor (").splitlines()
    return {(str(path), line.strip(" ,")) for line in lines if line.strip()}


def list_changed_sources(old: Path, new: Path) -> list[Path]:
    """Returns the files of `new` that `old` lacks or that differ there."""
    return [
        path
        for path in list_sources(new)
        if not (old / path).exists()
        or not ((old / path).samefile(new / path) or (old / path).read_bytes() == (new / path).read_bytes())
    ]


def compute_edit(old: Path, new: Path) -> set[Record]:
    """Returns the records that `new` adds to `old` or removes from it."""
    paths = list_changed_sources(old, new)
    return {record for path in paths for record in read_records(old, path) ^ read_records(new, path)}


def count_equal_lines(first: list[str], second: list[str]) -> int:
    """Returns the length of the common prefix of `first` and `second`."""
    return sum(itertools.takewhile(bool, map(operator.eq, first, second)))


def list_affected_prefixes(path: Path, before: list[str], after: list[str]) -> list[str] | None:
    """Returns the prefixes outside which replacing the lines `before` by `after` has no effect, or None if unknown."""
    if path.suffix == ".mr":
        old, new = ("".join("".join(map(strip_comment, lines)).split()) for lines in (before, after))
        return [] if old == new else None
    records = filter(None, map(strip_comment, set(before) ^ set(after)))
    prefixes = [PREFIX_PATTERN.findall(record.replace("\\", "")) for record in records]
    return sorted(itertools.chain(*prefixes)) if all(prefixes) else None


def list_changed_spans(old: Path, new: Path) -> list[Json]:
    """Returns for each changed file the range of lines of `old` from its first change to its last."""
    spans = []
    for path in list_changed_sources(old, new):
        before = (old / path).read_text().splitlines() if (old / path).exists() else []
        after = (new / path).read_text().splitlines()
        start = count_equal_lines(before, after)
        suffix_length = count_equal_lines(before[start:][::-1], after[start:][::-1])
        # A search of a large data file would hold the interpreter's lock for seconds, and so stall every client.
        modules = (before, after) if path.suffix == ".mr" else ([], [])
        removed, added = ("\n".join(lines[start : len(lines) - suffix_length]) for lines in modules)
        span = {"path": str(path), "start": start, "end": len(before) - suffix_length, "is_new": not before}
        span["has_branch"] = bool(re.search(r"\bif\b", f"{removed}\n{added}"))
        span["removed_files"] = sorted({*FILE_NAME_PATTERN.findall(removed)} - {*FILE_NAME_PATTERN.findall(added)})
        changed_lines = (lines[start : len(lines) - suffix_length] for lines in (before, after))
        span["affected_prefixes"] = list_affected_prefixes(path, *changed_lines)
        if path.suffix == ".mr" and before:
            added_lines = after[start : len(after) - suffix_length]
            span["line_edit"] = describe_line_edit(before, start, len(before) - suffix_length, added_lines)
        spans.append(span)
    return spans


def can_conflict(first: Json, second: Json) -> bool:
    """Without a prediction: whether two spans touch, change branches in one file, or one stops using the other's."""
    if (is_conflict := predict_conflict(first, second)) is not None:
        return is_conflict
    if first["path"] != second["path"]:
        return any(
            Path(one["path"]).name in other["removed_files"] for one, other in ((first, second), (second, first))
        )
    if not first["path"].endswith(".mr"):
        return bool(first["is_new"])  # Edits of a set of records always merge, unless both sides create it.
    is_adjacent = first["start"] <= second["end"] and second["start"] <= first["end"]
    return bool(is_adjacent or (first["has_branch"] and second["has_branch"]))


def can_affect_prefix(span: Json, prefix: str | None) -> bool:
    if span["affected_prefixes"] is None:
        return True
    if prefix is None:
        return False
    route = ipaddress.ip_network(prefix)
    blocks = (ipaddress.ip_network(block, strict=False) for block in span["affected_prefixes"])
    return any(block.prefixlen <= route.prefixlen and block.overlaps(route) for block in blocks)


def can_have_conflicting_effects(local: Json, deployed: Json, conflict: re.Match[str]) -> bool:
    """Whether these are the two spans that `conflict` names, and both can affect its route."""
    return (
        (local["path"], deployed["path"]) == conflict.group("local_path", "deployed_path")
        and predict_conflict(local, deployed) is not False
        and all(can_affect_prefix(span, conflict["prefix"]) for span in (local, deployed))
    )


def merge_edit(base: Path, edited: Path, target: Path) -> bool:
    """Applies the change from `base` to `edited` in `target`, with Git. Returns False after a conflict."""
    for path in list_changed_sources(base, edited):
        if not (target / path).exists():
            (target / path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(edited / path, target / path)
        elif subprocess.run(["git", "merge-file", "--quiet", target / path, base / path, edited / path]).returncode:
            return False
    return True
