"""The inventories and events that clients submit. A serial number identifies each batch of events."""

import csv
import random
import re
import shutil
from pathlib import Path

from faults.contents import UNKNOWN_VARIANT

EVENT_STATE_COUNT = 3
WITHDRAWN_PREFIX_COUNT = 100
# Above every generated delay: an event that sets a link's original value is not listed as in force.
MARKER_DELAY_OFFSET = 400_000
SLOW_LINK_COUNT = 40
SLOW_LINK_EXTRA_DELAY = 5_000
SAMPLE_ROUTER_COUNT = 20


def get_event_state(serial: int) -> int:
    """Returns the lowest serial whose events give the same routes as those of `serial`. 0 means no events."""
    return 1 + (serial - 1) % EVENT_STATE_COUNT if serial else 0


def parse_event_serial(events: list[str]) -> int:
    """Returns the serial of the batch that produced the events in force."""
    serials = re.findall(r"^link-set .* delay_us=(\d+)", "\n".join(events), re.MULTILINE)
    return int(serials[-1]) - MARKER_DELAY_OFFSET if serials else 0


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, rows: list[dict[str, str]]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def list_delays(links: list[dict[str, str]]) -> list[tuple[tuple[str, str], str]]:
    return sorted((order_pair((row["router"], row["neighbor"])), row["delay_us"]) for row in links)


class Network:
    """A network with the columns `delay_us` and `class`, and the parts of it that events and edits change.

    Variant 1 of the inventory has higher delays on some links. Its other values are in a column that no policy reads.
    """

    def __init__(self, directory: Path, seed: int) -> None:
        generator = random.Random(seed)
        self._directory = directory
        self._routers, link_rows = read_rows(directory / "routers.csv"), read_rows(directory / "links.csv")
        self.links = [(row["router"], row["neighbor"]) for row in link_rows]
        destinations = read_rows(directory / "destinations.csv")
        prefixes = sorted({row["prefix"] for row in destinations})
        generator.shuffle(prefixes)
        self._withdrawn_prefixes = prefixes[:WITHDRAWN_PREFIX_COUNT]
        withdrawn_prefixes = set(self._withdrawn_prefixes)
        self._announcements = [row for row in destinations if row["prefix"] in withdrawn_prefixes]
        self._marker_link, *self._failed_links = generator.sample(sorted(set(map(order_pair, self.links))), 6)
        self._crashed_router = generator.choice(self.links)[0]
        self.sample_prefixes = [prefixes[0], *prefixes[-2:]]
        self.origins = {(row["prefix"], row["router"]) for row in destinations}
        live_routers = [row["name"] for row in self._routers if row["name"] != self._crashed_router]
        self.sample_routers = generator.choices(live_routers, k=SAMPLE_ROUTER_COUNT)
        self.router_names = {row["name"] for row in self._routers}
        self._link_variants = [link_rows, [dict(row) for row in link_rows]]
        for row in generator.choices(self._link_variants[1], k=SLOW_LINK_COUNT):
            row["delay_us"] = str(int(row["delay_us"]) + SLOW_LINK_EXTRA_DELAY)

    def write_inventory(self, directory: Path, values: dict[str, int]) -> None:
        if not directory.exists():
            directory.mkdir()
            shutil.copyfile(self._directory / "destinations.csv", directory / "destinations.csv")
        write_rows(directory / "links.csv", self._link_variants[values["variant"]])
        routers = [{**row, "marker": str(values.get(row["name"], "none"))} for row in self._routers]
        write_rows(directory / "routers.csv", routers)

    def read_inventory(self, directory: Path) -> dict[str, int]:
        delays, variants = list_delays(read_rows(directory / "links.csv")), list(map(list_delays, self._link_variants))
        routers = read_rows(directory / "routers.csv")
        values = {row["name"]: int(row["marker"]) for row in routers if row["marker"] != "none"}
        return {"variant": variants.index(delays) if delays in variants else UNKNOWN_VARIANT, **values}

    def format_events(self, serial: int) -> list[str]:
        """Returns a batch that overwrites the effect of every other batch.

        The delay of a link that stays down holds `serial`, so the events in force identify their batch.
        """
        if serial == 0:
            return []
        state = get_event_state(serial)
        marker = " ".join(self._marker_link)
        events = [f"link-down {marker}", f"link-set {marker} delay_us={MARKER_DELAY_OFFSET + serial}"]
        events += [f"link-{'down' if state == 1 else 'up'} {' '.join(link)}" for link in self._failed_links]
        events.append(f"router-{'crash' if state == 2 else 'restart'} {self._crashed_router}")
        if state == 3:
            return events + [f"withdraw {prefix}" for prefix in self._withdrawn_prefixes]
        return events + [
            f"announce {row['prefix']} {row['router']} class={row['class']}" for row in self._announcements
        ]


def order_pair(pair: tuple[str, str]) -> tuple[str, str]:
    return min(pair), max(pair)
