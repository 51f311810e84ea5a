# Expressing a policy exactly in BIRD

**Problem.** BIRD has a fixed decision process and 32-bit arithmetic, and it compares a static route with a BGP route by
`preference` alone. The export must still give the simulator's next hop for every route, or refuse.

**Choices.**

- The rank is a mixed-radix number over three attributes. A component is split across two only if it does not fit
  otherwise, so that the usual policies stay readable on a router.
- Keeping the own origination's rank in `preference` alone is wrong when a learned route beats it on a component outside
  those 16 bits, such as a MED. The own weights are known at export, so the filter compares with them and picks the
  preference just above or below the static route's. A BGP session from each daemon to itself was considered, not built.
- A reliability product overflows 32 bits. Unrolled binary long multiplication makes it exact, so it is not refused.
- The test uses a namespace for each router and veth links, not multihop sessions on one loopback. The exported files
  then run unchanged, a link failure is real, and the kernel's tables can be compared too.

**What went wrong in the test.**

1. Three of seven runs on 36 routers took 63 s instead of 6 s. The guess was BGP connection collisions and the 60 s error
   wait. Making one end passive still left one run of seven at 62 s, and was removed. `show interfaces` showed the cause:
   the daemons had missed addresses that were added after they started, and waited for the next device scan.
2. On 360 routers the first run went idle with wrong next hops on 31 routers; every difference inspected was IPv6. Some
   sessions had come up before their link-local address was known, and the router had selected no IPv6 route over them.
   The test now configures all interfaces before it starts BIRD, and the manual asks for the same.

**Results,** with BIRD 2.0.12:

| run | result |
|---|---|
| `rasmark.mr`, 360 routers, 1,053 links, 2,000 prefixes | all 699,090 routes agree, also after a link failure; all 698,070 after withdrawals |
| 160 random policies, 8 routers | 126 exported and agreed in all three stages; 33 were refused for numbers over 32 bits, and 1 for its rank |

## Equal routes, different packets

**Problem.** The test compared routes only, on BIRD 2 only, and missed three faults.

1. Originations were not in the kernel, so an origin sent packets to its own prefix back along its default route.
   Exporting them at BIRD's default metric of 32 would outrank a connected IPv6 route (metric 256) and drop real traffic.
   A metric for each route (`krt_metric`) was rejected by reading BIRD 2.0.12: it replaces an IPv4 route in place, so a
   change between an own and a learned route would leave the old one in the kernel. All routes now have metric 2048. The
   cost is that a DHCP default route outranks a learned one.
2. On a shared subnet, eBGP keeps a third-party next hop. `next hop self` fixes that.
3. BIRD 3 has two filter stacks of 128 entries, where BIRD 2 has 4,096. The filter kept two variables for each component
   and passed two argument lists. BIRD 3 has `filter stacks`, but BIRD 2 does not parse it, and an option that selects the
   version can be set wrongly. Functions now read the weight from the communities, so a filter has one variable for each
   component. Each `else if` also took a frame of the execution stack. Chains are now flat, with a flag, and the export
   refuses nesting that would still overflow.

**Tracing packets.** `traceroute` needs a route back to the source, which a policy may deny. The test instead opens a
packet socket in each namespace and orders the captures by TTL.

**A stall on BIRD 3.** A chain of 5,000 branches timed out after 126 s, and the tests beside it took over 60 s instead of
2 s. The first guesses were the filter stack and BGP's error wait. With the log in a file, the same case took 1 s. BIRD 3
warns about each function without a return type, which BIRD 2.0 does not parse, and each prefix list was a function.
Without a syslog daemon, BIRD writes those warnings to the console. Prefix lists are now constants, which leaves three
warnings.
