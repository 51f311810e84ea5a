# `unreachable` skipped the addresses of a block that its destinations lacked

Noticed by the author of the fix for aggregated blocks, and reproduced by an independent test of the gate.
`unreachable to 10.0.0.0/24` held with a filtered 10.0.0.0/25 under a delivered /16, which delivered the other half.
Removing another owner's filtered /25 passed too, although the /16 then delivered its packets.

**Cause.** Only a block with no match at all followed its covering destination. A removed prefix within the block was
judged by its former owner.

**Fix.** For `unreachable`, a block that is no destination follows the destinations that have its packets whenever its item
does not match all of them. A removed prefix within it is judged by the owner of its longest match.

The other assertions keep their meaning. `origin name=shop to 10.0.0.0/16` describes the destinations within that block, and
would otherwise fail for the unused addresses that follow a provider's /8.

**Cost.** A stored `unreachable` for a partly used block within a delivered aggregate now fails `audit`. `ge` limits it to
the destinations within the block.

**Test.** `unreachable_judges_the_addresses_of_a_block_that_its_destinations_lack` and
`removing_a_filtered_part_of_a_block_within_a_delivered_aggregate_violates_unreachable` in `crates/metaroute/tests/gate.rs`.
