#!/usr/bin/env python3
"""Writes a network of 6,000 internal routers for the policies in this directory.

Usage: scale.py PREFIX_TABLE DIRECTORY. Each line of the table has a prefix and its origin AS, as in pyasn's files.
"""

import itertools
import random
import sys
from pathlib import Path

REGION_COUNT = 40
REGION_SIZE = 150
CUSTOMER_COUNT = 1400
PEER_COUNT = 60
BLACKHOLE_COUNT = 200


def main(table: Path, directory: Path) -> None:
    rng = random.Random(1)
    routers, links = ["name,asn,region"], ["router,neighbor,relation,metric"]
    sessions, rows = ["router,neighbor,role"], ["prefix,router,as_path,communities,med"]
    regions = [[f"r{region:02}-{index:03}" for index in range(REGION_SIZE)] for region in range(REGION_COUNT)]
    for region, names in enumerate(regions):
        routers += [f"{name},64500,r{region:02}" for name in names]
        links.append(f"{names[0]},{names[1]},internal,1")
        for core, step in [(0, 1), (1, 1), (0, 7), (1, 13)]:
            neighbor = regions[(region + step) % REGION_COUNT][core]
            links.append(f"{names[core]},{neighbor},internal,{rng.randint(200, 900)}")
        for index in range(2, REGION_SIZE):
            uplinks = rng.sample(names[: 2 if index < 20 else 20], 2)
            links += [f"{names[index]},{uplink},internal,{rng.randint(5, 30)}" for uplink in uplinks]
            sessions += [f"{reflector},{names[index]},client" for reflector in names[:2]]
    reflectors = [name for names in regions for name in names[:2]]
    sessions += [f"{first},{second},peer" for first, second in itertools.combinations(reflectors, 2)]

    def add_neighbor(asn: int, relation: str, exits: list[str]) -> int:
        routers.append(f"as{asn},{asn},")
        links.extend(f"{name},as{asn},{relation},1" for name in exits)
        return asn

    def choose_exits(count: int) -> list[str]:
        return [rng.choice(names[2:20]) for names in rng.sample(regions, count)]

    providers = [add_neighbor(asn, "provider", choose_exits(8)) for asn in (64510, 64511)]
    peers = [add_neighbor(4_200_000_000 + index, "peer", choose_exits(4)) for index in range(PEER_COUNT)]
    customers = [
        add_neighbor(4_210_000_000 + index, "customer", rng.sample(rng.choice(regions)[20:], rng.randint(1, 2)))
        for index in range(CUSTOMER_COUNT)
    ]
    announcements: dict[str, list[str]] = {}
    for line in table.read_text().splitlines():
        if line.startswith(";"):
            continue
        prefix, origin = line.split()
        if origin not in announcements:
            nearer = rng.choices([[rng.choice(customers)], rng.sample(peers, 2), []], [1, 4, 5])[0]
            announcements[origin] = [
                f"as{asn},{asn}{' 64496' * rng.randint(0, 1)} {origin},,{rng.choice([0, 0, 10])}"
                for asn in providers + nearer
            ]
        rows += [f"{prefix},{cells}" for cells in announcements[origin]]
    rows += [f"198.18.0.0/16,{names[0]},,," for names in regions[:2]]
    for index, asn in enumerate(customers[:BLACKHOLE_COUNT]):
        rows += [f"198.18.{index}.0/24,as{asn},{asn},,", f"198.18.{index}.9/32,as{asn},{asn},65535:666,"]
    directory.mkdir(parents=True, exist_ok=True)
    for name, lines in [("routers", routers), ("links", links), ("sessions", sessions), ("destinations", rows)]:
        (directory / f"{name}.csv").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
