# The printed override for nine prefixes covered all of IPv4

Found by a review of the stated exceptions. For nine lost prefixes in 10/8 and 192/8, the refusal printed `to 0.0.0.0/0
ge 16 le 24`. Pasted, that also accepts the losses of a later edit.

**Cause.** Beyond 8 prefixes, an extent kept one covering block for each address family.

**Fix.** It keeps up to 8 for each family. Their length depends only on the set of prefixes, so slices still merge in
any order. Hundreds of scattered prefixes still give wide blocks.

**Test.** `allowance_for_distant_prefixes_is_narrow_in_any_order` in `crates/analysis/src/gate/extent.rs`.
