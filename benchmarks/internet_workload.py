"""Writes one AS with its external neighbors, their announcements, a route-map policy, assertions and edits.

Unlike the other workloads, it has equal metrics, parallel links, and prefixes that are nested as in the Internet's
table of 2014: 52% have a covering prefix, and for 14% that belongs to another AS.

The output is network/, policy/main.mr, assertions.txt and edits/NNN-KIND/main.mr.
"""

import argparse
import csv
import os
import random
import shutil
from collections.abc import Iterable
from dataclasses import dataclass, field
from ipaddress import IPv4Network
from pathlib import Path

OWN_ASN = 64500
MAIN = f"""\
import "neighbors.mr"
import "operations.mr"

attribute router.asn: 1..4_294_967_295
attribute link.relation: enum(customer, peer, provider, internal)
attribute link.metric: 1..65_535
attribute origin.as_path: sequence_of(1..4_294_967_295, max_length = 8)
attribute origin.communities: set_of(community, max_size = 4)

external router.asn != {OWN_ASN}

let preference = local_preference(max = 1000) as bgp.local_pref {{ originate 100  receive set 100  extend keep }}
let path = sequence(router.asn, max_length = 64) as bgp.as_path {{ originate []  extend keep  send prepend router.asn }}
let communities = tags(community, rank = none) as bgp.communities {{ originate {{}}  receive keep  extend keep }}
let igp = distance(max = 16_777_215) {{
  originate 0
  receive keep
  extend if router.name in drained_routers or neighbor.name in drained_routers then add 10_000 else add link.metric
}}

let bogons = [10.0.0.0/8 orlonger, 192.168.0.0/16 orlonger, 0.0.0.0/0 ge 25]
let from_customer = {{ preference: set 200, communities: insert {OWN_ASN}:1 }}
let from_peer = {{ preference: set 150, communities: remove {OWN_ASN}:* }}
let from_provider = {{ preference: set 100, communities: remove {OWN_ASN}:* }}
let by_relation = match link.relation {{ customer => from_customer, peer => from_peer, _ => from_provider }}
let shutdown = if route.communities has 65535:0 then {{ preference: set 0 }} else keep

policy edge = filter(route_map(lex(preference, path, igp, communities),
  receive = do {{ by_relation, import_terms, shutdown }}, send = export_terms))
{{
  deny receive prefix in bogons or route.path first != neighbor.asn or route.path has {OWN_ASN}
  deny receive rpki_invalid("vrps.csv", route.path last)
  deny receive neighbor.name in drained_neighbors
  deny send link.relation != customer and not route.communities has {OWN_ASN}:1
}}
"""
OPERATIONS = 'let drained_routers = [\n  "r00-edge0",\n]\nlet drained_neighbors = [\n  "as1999",\n]\n'
# The relative frequency of each kind of edit.
EDIT_KINDS = {"prefix-list": 30, "preference": 20, "path-filter": 10, "peer-prepend": 11, "neighbor-drain": 10}
EDIT_KINDS |= {"router-drain": 5, "rpki": 5, "wide-preference": 2, "wide-bogon": 1, "wide-community": 2}

Link = tuple[str, str, str, int]


@dataclass
class Neighbor:
    asn: int
    relation: str
    routers: list[str]
    origin_asns: list[int] = field(default_factory=list)
    prefixes: list[str] = field(default_factory=list)


def write_table(path: Path, header: str, rows: Iterable[Iterable[object]]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])


def create_backbone(rng: random.Random, region_count: int, edge_count: int) -> tuple[list[str], list[Link]]:
    """Returns the routers and links of regions with 4 core, 16 aggregation and `edge_count` edge routers."""
    routers: list[str] = []
    links: list[Link] = []
    for region in range(region_count):
        roles = (("core", 4), ("agg", 16), ("edge", edge_count))
        cores, aggregators, edges = ([f"r{region:02}-{role}{index}" for index in range(n)] for role, n in roles)
        routers += cores + aggregators + edges
        links += [(core, other, "internal", 10) for core in cores for other in cores if core < other]
        for lower, upper in ((aggregators, cores), (edges, aggregators)):
            links += [(router, uplink, "internal", 10) for router in lower for uplink in rng.sample(upper, 2)]
        for other in {(region + step) % region_count for step in (1, 2, rng.randrange(region_count))} - {region}:
            links += [(core, f"r{other:02}{core[3:]}", "internal", 100) for core in rng.sample(cores, 2)]
    return routers, links + rng.sample(links, len(links) // 12)


def allocate_prefixes(rng: random.Random, prefix_count: int) -> dict[int, list[str]]:
    """Returns the prefixes of each origin AS. A few have most of them."""
    asns = range(100_000, 100_000 + prefix_count // 13)
    owners = iter([*asns, *rng.choices(asns, [(rank + 30) ** -0.9 for rank in range(len(asns))], k=prefix_count)])
    prefixes: dict[int, list[str]] = {asn: [] for asn in asns}
    address, count = 11 << 24, 0
    while count < prefix_count:
        owner, longer_count = next(owners), rng.choice((1, 3, 6, 16)) if rng.random() < 1 / 6 else 0
        size = 256 << longer_count.bit_length()
        address += -address % size
        prefixes[owner].append(str(IPv4Network((address, 24 - longer_count.bit_length()))))
        for index in range(longer_count):
            if index % 6 == 0:
                origin = rng.choice(asns) if rng.random() < 14 / 52 else owner
            prefixes[origin].append(str(IPv4Network((address + 256 * index, 24))))
        address, count = address + size, count + 1 + longer_count
    return prefixes


def create_neighbors(rng: random.Random, edges: list[str], neighbor_count: int) -> list[Neighbor]:
    def create_neighbor(index: int) -> Neighbor:
        relation, session_count = "customer", rng.choice((1, 2, 2))
        if index < max(neighbor_count // 12, 8):
            relation, session_count = ("provider", 16) if index < 4 else ("peer", rng.randint(2, 10))
        return Neighbor(1000 + index, relation, rng.sample(edges, session_count))

    return [create_neighbor(index) for index in range(neighbor_count)]


def announce_prefixes(
    rng: random.Random, neighbors: list[Neighbor], prefixes: dict[int, list[str]]
) -> list[tuple[str, str, str, str]]:
    """Returns the rows of destinations.csv. Each prefix comes from two providers, and most from a customer or peer."""
    providers, peers, customers = (
        [neighbor for neighbor in neighbors if neighbor.relation == relation]
        for relation in ("provider", "peer", "customer")
    )
    rows = []
    for index, (asn, owned) in enumerate(reversed(prefixes.items())):
        nearer = rng.choice(([], rng.sample(peers, 1), rng.sample(peers, 2), rng.sample(customers, 1)))
        for neighbor in rng.sample(providers, 2) + (customers[index : index + 1] or nearer):
            path = [neighbor.asn, *rng.sample(range(30_000, 30_500), rng.randrange(3)), asn]
            communities = rng.choice(("", f"{neighbor.asn}:{rng.randrange(100)}", f"{OWN_ASN}:{rng.randrange(70, 90)}"))
            neighbor.origin_asns.append(asn)
            neighbor.prefixes += owned
            for number, prefix in enumerate(owned):
                prepended = path + [asn] * 2 * (number % 16 == 15 and neighbor.relation != "provider")
                rows.append((prefix, f"as{neighbor.asn}", " ".join(map(str, prepended)), communities))
    return rows


def format_terms(rng: random.Random, neighbor: Neighbor) -> str:
    terms = []
    if neighbor.relation == "customer":
        terms.append(f"if not prefix in [{', '.join(neighbor.prefixes)}] exact then prohibit")
        terms.append(f"if not route.path last in {neighbor.origin_asns} then prohibit")
    else:
        terms.append(f"if route.path has any {rng.sample(range(30_000, 30_500), 3)} then prohibit")
    terms.append(f"if route.communities has {OWN_ASN}:{rng.randrange(70, 90)} then {{ preference: set 90 }}")
    terms.append(f"{{ communities: insert {OWN_ASN}:{1000 + int(neighbor.routers[0][1:3])} }}")
    no_export = f"if route.communities has {OWN_ASN}:{rng.randrange(70, 90)} then prohibit else keep"
    export = no_export if neighbor.relation == "peer" else "keep"
    return f"let import_{neighbor.asn} =\n  " + "\n  else ".join(terms) + f"\nlet export_{neighbor.asn} = {export}\n"


def write_policy(rng: random.Random, directory: Path, neighbors: list[Neighbor], vrps: list[tuple[int, str]]) -> None:
    (directory / "neighbors").mkdir(parents=True)
    (directory / "main.mr").write_text(MAIN)
    (directory / "operations.mr").write_text(OPERATIONS.replace("as1999", f"as{neighbors[-1].asn}"))
    index = [f'import "neighbors/as{neighbor.asn}.mr"' for neighbor in neighbors]
    for direction in ("import", "export"):
        arms = [f"  {neighbor.asn} => {direction}_{neighbor.asn}," for neighbor in neighbors]
        index += [f"let {direction}_terms = match neighbor.asn {{", *arms, "  _ => prohibit,", "}"]
    (directory / "neighbors.mr").write_text("\n".join(index) + "\n")
    for neighbor in neighbors:
        (directory / f"neighbors/as{neighbor.asn}.mr").write_text(format_terms(rng, neighbor))
    write_table(directory / "vrps.csv", "ASN,IP Prefix,Max Length", [(f"AS{asn}", p, p[-2:]) for asn, p in vrps])


def create_edit(rng: random.Random, kind: str, neighbors: list[Neighbor], vrps: list[tuple[int, str]]) -> list[str]:
    """Returns a path in the policy, a text of that file, and its replacement."""
    relation = "peer" if kind == "peer-prepend" else "customer"
    neighbor = rng.choice([neighbor for neighbor in neighbors if neighbor.relation == relation])
    path, start = f"neighbors/as{neighbor.asn}.mr", f"import_{neighbor.asn} =\n "
    asn, prefix = rng.choice(vrps)
    return {
        "prefix-list": [path, "prefix in [", f"prefix in [{prefix}, "],
        "preference": [path, "else { ", f"else {{ preference: set {rng.choice((120, 220))}, "],
        "path-filter": [path, start, f"{start} if route.path has {rng.randrange(30_000, 30_500)} then prohibit else"],
        "peer-prepend": [path, "else keep", "else { path: prepend router.asn times 2 }"],
        "neighbor-drain": ["operations.mr", "neighbors = [\n", f'neighbors = [\n  "as{neighbor.asn}",\n'],
        "router-drain": ["operations.mr", "routers = [\n", f'routers = [\n  "{neighbor.routers[0]}",\n'],
        "rpki": ["vrps.csv", f"AS{asn},{prefix},", f"AS{asn + 1},{prefix},"],
        "wide-preference": ["main.mr", "set 150", "set 100"],
        "wide-bogon": ["main.mr", "bogons = [", f"bogons = [{prefix.rsplit('.', 2)[0]}.0.0/16 orlonger, "],
        "wide-community": ["main.mr", "has 65535:0", f"has any [65535:0, 1000:{rng.randrange(100)}]"],
    }[kind]


def create_assertion(rng: random.Random, customer: Neighbor, region_count: int) -> str:
    selector = f"from region=r{rng.randrange(region_count):02} to {rng.choice(customer.prefixes)} exact"
    forms = {f"reachable {selector}": 60, f"max hops 16 {selector}": 25, f"avoid asn=1000 {selector}": 13}
    forms |= {f"survives link {selector}": 1, f"never receive neighbor.asn == {customer.asn} and prefix in bogons": 1}
    return rng.choices(list(forms), list(forms.values()))[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--scale", type=float, default=1, help="1 is 20,000 routers and 1,000,000 prefixes")
    parser.add_argument("--edit-count", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rng, directory, scale = random.Random(arguments.seed), arguments.output_directory, arguments.scale

    region_count = max(round(64 * scale), 2)
    routers, links = create_backbone(rng, region_count, 105)
    neighbors = create_neighbors(rng, [router for router in routers if "edge" in router], round(12_000 * scale))
    prefixes = allocate_prefixes(rng, round(1_000_000 * scale))
    rows = announce_prefixes(rng, neighbors, prefixes)
    links += [(router, f"as{other.asn}", other.relation, 1) for other in neighbors for router in other.routers]

    network = directory / "network"
    network.mkdir(parents=True)
    router_rows = [(router, router[:3], OWN_ASN) for router in routers]
    router_rows += [(f"as{neighbor.asn}", "external", neighbor.asn) for neighbor in neighbors]
    write_table(network / "routers.csv", "name,region,asn", router_rows)
    link_header = "router,neighbor,relation,metric,bandwidth_mbps"
    write_table(network / "links.csv", link_header, [(*link, 100_000) for link in links])
    write_table(network / "destinations.csv", "prefix,router,as_path,communities", rows)
    demands = [(rng.choice(routers), rng.choice(rows)[0], rng.randint(1, 20)) for _ in range(round(100_000 * scale))]
    write_table(network / "demands.csv", "router,destination,mbps", demands)

    vrps = [(asn, prefix) for asn, owned in prefixes.items() if asn % 2 for prefix in owned]
    aggregates = {prefix for _, prefix in vrps if not prefix.endswith("/24")}
    covered = {str(subnet) for prefix in aggregates for subnet in IPv4Network(prefix).subnets(new_prefix=24)}
    vrps += [(asn, prefix) for asn, owned in prefixes.items() if asn % 2 == 0 for prefix in owned if prefix in covered]
    write_policy(rng, directory / "policy", neighbors, vrps)
    customers = [neighbor for neighbor in neighbors if neighbor.relation == "customer"]
    assertions = [
        create_assertion(rng, customer, region_count) for customer in rng.sample(customers, len(customers) // 11)
    ]
    (directory / "assertions.txt").write_text("\n".join(assertions) + "\n")

    kinds = [*EDIT_KINDS, *rng.choices(list(EDIT_KINDS), list(EDIT_KINDS.values()), k=arguments.edit_count)]
    for index, kind in enumerate(kinds[: arguments.edit_count]):
        edit = shutil.copytree(directory / "policy", directory / f"edits/{index:03}-{kind}", copy_function=os.link)
        name, old, new = create_edit(rng, kind, neighbors, vrps)
        text = (edit / name).read_text()
        (edit / name).unlink()
        (edit / name).write_text(text.replace(old, new, 1))


if __name__ == "__main__":
    main()
