"""A model of a version's files as named values, and of how a change merges into them."""

from faults.history import Json

# Maps each part, `policy` or `inventory`, to its values. Only the value `variant` affects routes.
Content = dict[str, dict[str, int]]
# The variants of the policy and of the inventory.
Variants = tuple[int, int]
# The variant of files that no client wrote.
UNKNOWN_VARIANT = -1


def get_variants(content: Content) -> Variants:
    return content["policy"]["variant"], content["inventory"]["variant"]


def merge_values(base: dict[str, int], local: dict[str, int], newest: dict[str, int]) -> dict[str, int] | None:
    """Returns None if `local` and `newest` change one value differently. Clients never remove a value."""
    edits = {name: value for name, value in local.items() if base.get(name) != value}
    has_conflict = any(newest.get(name) not in (base.get(name), value) for name, value in edits.items())
    return None if has_conflict else newest | edits


def has_undone_edit(request: Json, newest: Content) -> bool:
    """Returns whether `request` keeps a value that its directory deployed since the `pull`, and that was undone."""
    # All values but `variant` are serials, which only a rollback decreases.
    return any(
        name != "variant" and newest[part].get(name, 0) < value
        for part, values in request.get("earlier_edits", {}).items()
        for name, value in values.items()
    )


def compute_inventory_changes(contents: dict[int, Content], version: int) -> dict[str, tuple[int | None, int | None]]:
    """Returns the old and the new value of each name that `version` changed in the inventory."""
    old = contents[max(earlier for earlier in contents if earlier < version)]["inventory"]
    new = contents[version]["inventory"]
    return {name: (old.get(name), new.get(name)) for name, _ in old.items() ^ new.items()}


def find_discarded_versions(rollback_targets: dict[int, int]) -> set[int]:
    """Returns the versions between a rollback and its target, unless a later rollback discarded that rollback."""
    discarded: set[int] = set()
    for version, target_version in sorted(rollback_targets.items(), reverse=True):
        if version not in discarded:
            discarded.update(range(target_version + 1, version))
    return discarded


def has_rolled_back_edit(
    request: Json, newest_version: int, contents: dict[int, Content], rollback_targets: dict[int, int]
) -> bool:
    """Returns whether `request` keeps an inventory value that `newest_version` lacks, of an edit that was rolled back.

    Values alone cannot show that: an ordinary edit can undo a variant too, or overwrite a cell around its rollback.
    """
    kept_values = request.get("earlier_edits", {}).get("inventory", {})
    omitted_values = kept_values.items() - contents[newest_version]["inventory"].items()
    rollback_changes = {
        version: changes
        for version in rollback_targets.keys() & contents.keys()
        if version <= newest_version and (changes := compute_inventory_changes(contents, version))
    }
    discarded = find_discarded_versions({version: rollback_targets[version] for version in rollback_changes})
    for version in contents.keys() & request.get("earlier_versions", []):
        edit = compute_inventory_changes(contents, version)
        is_reversed = any(
            name in edit and (old == edit[name][1] or new == edit[name][0])
            for rollback_version, changes in rollback_changes.items()
            if version < rollback_version
            for name, (old, new) in changes.items()
        )
        if omitted_values & {(name, new) for name, (_, new) in edit.items()} and (is_reversed or version in discarded):
            return True
    return False


def apply_change(request: Json, newest: Content) -> Content | None:
    """Returns `newest` after `request`, or None for a conflict. Without a `base`, submitted parts replace its own."""
    result = dict(newest)
    for part, values in request["submitted"].items():
        merged = merge_values(request["base"][part], values, newest[part]) if "base" in request else values
        if merged is None:
            return None
        result[part] = merged
    return result
