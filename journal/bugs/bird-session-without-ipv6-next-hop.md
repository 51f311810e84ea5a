# A BIRD session stayed without IPv6 routes

Found by the project's comparison with BIRD on 360 routers; see [bird-export.md](../bird-export.md).

**Symptom.** After BIRD and its interfaces started together, some established sessions carried no IPv6 route until they were restarted.

**Cause.** The earlier guess, a missing link-local address, was wrong: sessions work without one. BIRD selects the IPv6 next hop of an IPv4
session once, in `bgp_channel_start`, and ignores tentative addresses. Duplicate address detection takes up to 2 s, and the export
had shortened the connect delay to 1 s. BIRD then logs `Missing next hop address`.

**Fix.** New sessions have BIRD's default delay of 5 s. These are the runs without IPv6 routes, of three on two routers, with BIRD 2.0.12 and 3.1.8:

| case | delay of 1 s | delay of 5 s |
|---|--:|--:|
| BIRD starts just after the interfaces | 3 and 3 | 0 and 0 |
| BIRD starts before the interfaces | 3 and 3 | 0 and 0 |
| an interface goes down and up | 0 and 2 | 0 and 0 |

**Cost.** A session starts 4 s later. BIRD restarts a session whose delay changes, so one that was exported earlier keeps its delay
until its endpoints or its generation change, or its file is deleted before an export.

**Still open.** An IPv6 address that is added after the session is established is not used. The export cannot set `next hop address`,
because the inventory has only one address for each end of a link. Two other channel options were tried, once each on two routers
with BIRD 2.0.12. The cells say whether the kernel got the IPv6 route:

| option of the IPv6 channel | global address added later | global address, no link-local one |
|---|---|---|
| none, as exported | no | yes |
| `extended next hop on` | no | no |
| `next hop address fe80::1` | yes | no |

With the first, Linux refuses the IPv4 gateway. With the second, BIRD ignores the given address and advertises only the interface's own
link-local one. That was not adopted: it would take all IPv6 routes from an interface that is set up as documented and has no link-local
address. BIRD also reads that address only once, so the race would remain.

**Test.** `a_new_session_waits_for_duplicate_address_detection_and_an_old_one_is_unchanged` in `crates/metaroute/tests/bird/edits.rs` checks the exported
delay, because a test of the race would depend on speed. `a_session_uses_an_ipv6_address_that_is_added_later` is expected to fail.
