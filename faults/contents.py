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


def apply_change(request: Json, newest: Content) -> Content | None:
    """Returns `newest` after `request`, or None for a conflict. Without a `base`, submitted parts replace its own."""
    result = dict(newest)
    for part, values in request["submitted"].items():
        merged = merge_values(request["base"][part], values, newest[part]) if "base" in request else values
        if merged is None:
            return None
        result[part] = merged
    return result
