# A restored controller joined the history that it was to replace

Found by an independent test of 0.5.0.

## How it showed

The restored controller crashed just after its first contact. The cluster stayed at the newer version, and the next failover
made a controller panic.

## Cause

The other two adopted the restored term and elected one of themselves. Only the order of terms said that their history had ended.

## Fix

A restore is pending until all three controllers have durably witnessed the first position of the new history. A witness votes
for no log below that position, its own included, and follows no leader that lacks it.

An old copy of a disk with a pending restore must not restore again. So each history has a random ID, which controllers and
workers store, and a pending restore whose ID another node knows is dropped.

## Cost

A restore takes effect only once all three controllers run. Two would not do: the third may hold a pending restore or higher numbers.

## Test

`restore_takes_effect_although_its_controller_crashes_after_the_first_contact` and
`restores_on_all_controllers_start_one_history_that_no_old_disk_starts_again` in `consensus/tests/restores.rs`.
