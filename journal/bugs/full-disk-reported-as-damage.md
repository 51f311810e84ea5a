# A full disk was reported as a damaged database

Found by an independent test of 0.5.0.

## How it showed

A controller that started on a full disk said `cannot read`, and advised moving its intact database away.

## Cause

Every error of opening the database got the same advice, on workers too, and each start rewrote the format version.

## Fix

`load_database` gives that advice only if the file may be damaged. An error of the operating system other than `EIO`, or a
newer format, says `cannot open`. The format version is written only when it changes.

## Cost

None.

## Test

`only_an_error_that_may_be_damage_advises_removal` in `crates/transport/src/database.rs`.
