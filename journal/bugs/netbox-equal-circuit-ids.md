# Circuits with one id lost their links

Found by an independent test of 0.5.0. Both links were omitted with a false reason.

**Cause.** The trace treated several matching ends as none. It also never checked the near side, so two A ends and one Z
end gave a link that does not exist, as did two panel ports with one number.

**Fix.** Both sides are checked. A repeated circuit id is refused with its lines. An ambiguous panel omits the chain and
says so, because the export never has a panel's port mapping.

**Cost.** The ids must be edited in the file.

**Test.** `netbox_ambiguous_chains_give_no_link` in `crates/import/tests/import/inventories.rs`.
