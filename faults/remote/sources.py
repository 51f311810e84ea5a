"""A model of a policy in many files as sets of records, which shares no code with the cluster's merge."""

import json
import shutil
import subprocess
from pathlib import Path

# A file's path, and one of its lines or of the entries of a bgpq4 list.
Record = tuple[str, str]
# The columns that form a record of an RPKI export. The cluster stores only these.
RPKI_HEADER = "ASN,IP Prefix,Max Length"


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
        lines = text.splitlines()
    return {(str(path), line.strip(" ,")) for line in lines}


def list_changed_sources(old: Path, new: Path) -> list[Path]:
    """Returns the files of `new` that `old` lacks or that differ there."""
    return [
        path
        for path in list_sources(new)
        if not (old / path).exists() or (old / path).read_bytes() != (new / path).read_bytes()
    ]


def compute_edit(old: Path, new: Path) -> set[Record]:
    """Returns the records that `new` adds to `old` or removes from it."""
    paths = list_changed_sources(old, new)
    return {record for path in paths for record in read_records(old, path) ^ read_records(new, path)}


def merge_edit(base: Path, edited: Path, target: Path) -> bool:
    """Applies the change from `base` to `edited` in `target`, with Git. Returns False after a conflict."""
    for path in list_changed_sources(base, edited):
        if not (target / path).exists():
            (target / path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(edited / path, target / path)
        elif subprocess.run(["git", "merge-file", "--quiet", target / path, base / path, edited / path]).returncode:
            return False
    return True
