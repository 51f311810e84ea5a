# A copied list in which one prefix was replaced kept both prefixes

Found by an independent test of the merge. Bob extended `[a]` to `[a, x, y]`. Ada copied his file and replaced `y` with `z`. Her
rollout was merged, with `y`, although she kept his new prefix `x`.

**Cause.** A line was a sign of a copy only if the other side had added all its new prefixes.

**Fix.** In a line that keeps an old prefix, one common prefix suffices. A wholly new line still needs all, because two independent
rules often share a prefix.

**Cost.** Two authors who add the same prefix and different others to one line need `pull --base-version`, as in a prefix file.

**Test.** `a_copied_list_with_one_replaced_prefix_drops_no_removal`.
