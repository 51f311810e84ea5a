"""No confirmed edit is lost or applied twice, and only a conflict keeps two edits from merging."""

from collections.abc import Iterator

from faults.contents import Content, apply_change
from faults.expectations import (
    compute_contents,
    list_version_records,
    map_serials_to_first_attempts,
    map_versions_to_authors,
)
from faults.history import History, Json

CONFLICT_REASON = "cannot be merged"
NO_BASE_REASON = "has no base version"


def is_conflict(verdict: Json) -> bool:
    return CONFLICT_REASON in (verdict.get("reason") or "")


def list_required_refusals(
    request: Json, newest_version: int, contents: dict[int, Content], authors: dict[int, set[str | None]]
) -> list[str]:
    """Returns a part of each reason for which `request` must be refused at `newest_version`."""
    if request.get("expect_version", newest_version) != newest_version:
        return ["expect"]
    if (newest := contents.get(newest_version)) is None:
        return []
    reasons = {
        CONFLICT_REASON: apply_change(request, newest) is None,
        NO_BASE_REASON: request.get("is_unedited_copy") and authors.get(newest_version, set()) - {request["author"]},
    }
    return [reason for reason, applies in reasons.items() if applies]


def check_merges(history: History, _oracle: object) -> Iterator[str]:
    contents, attempts = compute_contents(history), map_serials_to_first_attempts(history)
    records = {verdict["version"]: (serial, verdict) for _, serial, verdict in list_version_records(history)}
    previous_version, authors = 0, map_versions_to_authors(history)
    for version, (serial, verdict) in sorted(records.items()):
        if verdict["base_version"] < previous_version:
            yield f"version {version} was judged against version {verdict['base_version']}, not {previous_version}"
        elif reasons := list_required_refusals(attempts[serial].request, verdict["base_version"], contents, authors):
            yield f"{attempts[serial]}: committed as version {version}, expected a refusal with {reasons[0]!r}"
        previous_version = version


def check_contents(history: History, _oracle: object) -> Iterator[str]:
    contents = compute_contents(history)
    for read in history.select_results("history", "pull"):
        for entry in read.reply.get("versions", [read.reply]):
            version = read.request.get("version", entry["version"])
            for part, values in entry["content"].items():
                if version in contents and (differences := values.items() ^ contents[version][part].items()):
                    yield f"{read}: the {part} of version {version} differs from its edits in {sorted(differences)}"
