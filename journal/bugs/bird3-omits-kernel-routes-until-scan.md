# Some releases of BIRD 3 leave routes out of the kernel for up to 60 s

Found by an independent test of the export. On BIRD 3.1.8, routes that an edit admitted after others had been withdrawn were
selected in BIRD, and missing from the kernel until its next scan. The project's tests missed it, because it needs a scan of the
earlier routes, and the first periodic one is 61 s after the start.

**Cause.** A bug of BIRD. `krt_rt_notify` skips a route whose id the last scan saw, and the ids of withdrawn routes are reused.
BIRD's commit ca73353a7 corrects that. By the source of each release, the first with the correction are 3.1.10, 3.2.5, 3.3.4 and 3.4.1.

**Fix.** None in the export. The manual now requires a corrected release. The finder's script passes on 3.1.10.

| option | fault |
|---|---|
| `scan time 5` | It only shortens the outage, and every router would read its whole kernel table 12 times as often. |
| `scan time 0` | The script then passes on 3.1.8, but BIRD no longer restores a route that was deleted from the kernel. |

A change of `scan time` also restarts the kernel protocol, which removes all its routes, on unaffected versions too.

**Test.** `routes_that_replace_scanned_ones_reach_the_kernel_before_the_next_scan` in `crates/metaroute/tests/bird/edits.rs` forces a
scan. It failed in 4 of 6 runs on 3.1.8, and in none of 6 each on 2.0.12 and 3.1.10. It is not marked as expected to fail, because CI has BIRD 2.
