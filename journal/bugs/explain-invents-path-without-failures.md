# `explain` showed a path that no router would select

Found by an independent test of the core. With an unrelated link down, a prohibited route had a `path_without_failures`.
The field is new since 0.5.0.

**Cause.** A relaxation kept the offers of a route that the neighbor later replaced, which is right only for an isotonic
policy. It also ignored the tie-break.

**Fix.** Routers become final in order of weight and then of the tie-break, so each extends only its selected route.

**Test.** `path_without_failures_is_the_path_that_is_selected_with_every_link_up` in
`crates/metaroute/tests/failures.rs`.
