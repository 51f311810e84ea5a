# A list of routers in `scoped` exceeded the size limit

Found by an independent test of 0.5.0. 2,000 names around 3,000 rules were refused as over 10,000,000 expressions, with
no cause named.

**Cause.** The condition is copied into each rule, and each copy was charged like the checking of its source.

**Fix.** A copied list is charged by its memory: eight values are one expression. The first attempt assumed that
checking charges 1 for a value; it charges 2. The copies remain, so 2,000 names fit around about 39,000 rules. Beyond
that, the error names the operator and both factors, and the manual has the limit. Sharing the condition would change
every consumer of `Condition`.

**Test.** `scope_of_a_long_name_list_holds_thousands_of_rules`.
