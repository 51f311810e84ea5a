"""Writes a policy, a network of 1,000 routers and assertions at the hard limits, and an edit of one rule."""

import argparse
import os
import shutil
from pathlib import Path

ROUTER_COUNT = 1_000
LINK_STEPS = (1, 7, 100)
ENTRY_COUNT = 200
# The first entries of each list are destinations.
DESTINATION_COUNT = 20


def format_prefix(list_index: int, entry_index: int) -> str:
    address = (1 << 24) + (list_index * ENTRY_COUNT + entry_index) * 64
    return f"{address >> 24}.{address >> 16 & 255}.{address >> 8 & 255}.{address & 255}/26"


def write_network(directory: Path, list_count: int) -> None:
    directory.mkdir(parents=True)
    (directory / "routers.csv").write_text("name\n" + "".join(f"r{router}\n" for router in range(ROUTER_COUNT)))
    links = ((router, (router + step) % ROUTER_COUNT) for step in LINK_STEPS for router in range(ROUTER_COUNT))
    rows = (f"r{router},r{neighbor},{index}\n" for index, (router, neighbor) in enumerate(links))
    (directory / "links.csv").write_text("router,neighbor,circuit\n" + "".join(rows))
    entries = ((index, entry) for index in range(list_count) for entry in range(DESTINATION_COUNT))
    rows = (f"{format_prefix(index, entry)},r{index % ROUTER_COUNT}\n" for index, entry in entries)
    (directory / "destinations.csv").write_text("prefix,router\n" + "".join(rows))


def write_policy(directory: Path, list_count: int) -> None:
    """Each list is in the JSON of bgpq4, and has two rules."""
    (directory / "irr").mkdir(parents=True)
    rules = []
    for index in range(list_count):
        prefixes = (format_prefix(index, entry).replace("/", "\\/") for entry in range(ENTRY_COUNT))
        entries = ",\n".join(f'  {{ "prefix": "{prefix}", "exact": true }}' for prefix in prefixes)
        (directory / "irr" / f"{index}.json").write_text(f'{{ "NN": [\n{entries}\n] }}\n')
        test = f'prefix in prefixes("irr/{index}.json")'
        rules.append(f"deny link.circuit == {index % ROUTER_COUNT} and {test}\n")
        rules.append(f"deny link.circuit == {ROUTER_COUNT + index * 7 % ROUTER_COUNT} and route.hops > 9 and {test}\n")
    header = "attribute link.circuit: 0..9_999\nlet hops = distance(max = 255) { originate 0  extend add 1 }\n"
    (directory / "main.mr").write_text(f"{header}policy limits = filter(hops) {{\n{''.join(rules)}}}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scale", type=float, default=1.0)
    arguments = parser.parse_args()
    directory, list_count = arguments.output_directory, int(99_999 * arguments.scale)
    write_network(directory / "network", list_count)
    write_policy(directory / "policy", list_count)
    assertions = (f"reachable to {format_prefix(index, 0)}\n" for index in range(int(10_000 * arguments.scale)))
    (directory / "assertions.txt").write_text("".join(assertions))
    edit = Path(shutil.copytree(directory / "policy", directory / "edit", copy_function=os.link)) / "main.mr"
    text = edit.read_text().replace("deny link.circuit == 5 and", "deny link.circuit == 2005 and", 1)
    edit.unlink()
    edit.write_text(text)


if __name__ == "__main__":
    main()
