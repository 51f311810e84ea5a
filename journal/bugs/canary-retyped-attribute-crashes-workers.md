# A canary that retyped an attribute crashed the workers

**Found by** an independent test of the core.

**Symptom.** The deployed version declared a column as `symbol`, and a canary as `enum`. With a `match` on it, `verify --events`
made the workers panic. With `==`, or from integers to symbols, the canary's rules never matched and the gate passed its losses.

**Cause.** `mix_version` identified attributes by scope and name, and kept the first version's domain. The same cell has another
value as an integer, an enum value and a symbol.

**Fix.** A column that the versions read as different types stays two attributes of the mixed program. Other bounds or enum values
need nothing, because the network and each event must fit both versions.

**Cost.** None.

**Test.** `canary_may_read_a_column_as_another_type` in `crates/analysis/tests/analysis/canary.rs`.
