#!/usr/bin/env python3
"""Writes a large carrier policy that is organized by region, with assertions, demands and single edits.

Each region has one file for each table: origin tags, ingress tags, costs, prepends and filters. A table selects the
router and then the neighbor with `match`. Communities that one region sets steer the costs and filters of the others.
The generator uses only what the user's manual documents, so it is independent of how the compiler is built.
"""

import argparse
import csv
import ipaddress
import json
import random
import shutil
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from pathlib import Path

COMMUNITY_COUNT = 48
ASSERTION_COUNT = 100
DEMANDS_PER_ROUTER = 5
TABLE_DEFAULTS = {"origin": "{}", "tagging": "keep", "cost": "keep", "prepend": "keep", "filter": "false"}

TEMPLATES = """\
attribute link.relation: enum(customer, peer, provider, internal)
attribute link.delay_us: 0..1_000_000
attribute link.bandwidth_mbps: optional 0..100_000_000
attribute router.region: symbol(1024)
attribute origin.class: enum(customer, peer, provider)
attribute origin.med: optional 0..65_535

let when(condition, action) = if condition then action else keep
let session(local, remote) = router.name == local and neighbor.name == remote
let is_border = router.region != neighbor.region
let is_external = link.relation != internal
"""

MAIN = """\
import "templates.mr"
{imports}

let class = ranked(customer, peer, provider) {{
  originate origin.class
  extend match link.relation {{
    internal => keep,
    customer => map {{ customer -> customer }},
    peer => map {{ customer -> peer }},
    provider => set provider
  }}
}}
let cost = distance(max = 100_000, overflow = saturate) {{ originate 0  extend {cost} }}
let region_path = sequence(router.region, max_length = 200) {{
  originate []
  extend do {{ when(is_border, prepend neighbor.region), {prepend} }}
}}
let med = optional(origin_preference(max = 65_535) {{ originate origin.med  extend keep }}, absent = {absent_med})
let delay = distance(max = 64_000_000) {{ originate 0  extend add link.delay_us }}
let hops = distance(max = 255) {{ originate 0  extend add 1 }}
let communities = tags(1..{community_count}, rank = none) {{
  originate {origin}
  extend {tagging}
}}

policy regional = filter(lex(class, cost, region_path, med, delay, hops, communities)) {{
  deny is_external and prefix in [192.168.0.0/16 orlonger, 0.0.0.0/0 ge 25, ::/0 ge 65]
{filters}
}}
"""


@dataclass(frozen=True)
class Rule:
    """One expression of a table. A rule without `router` applies to the whole region."""

    table: str
    region: str
    text: str
    router: str = ""
    neighbor: str = ""


@dataclass
class Policy:
    rules: list[Rule]
    prefix_files: dict[str, list[str]]
    absent_med: str = "best"
    comment: str = "The regional policy."


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def format_match(attribute: str, arms: Iterable[tuple[str, str]], default: str, indent: str) -> str:
    lines = "".join(f'{indent}  "{value}" => {action},\n' for value, action in arms)
    return f"match {attribute} {{\n{lines}{indent}  _ => {default}\n{indent}}}" if lines else default


def format_steps(actions: list[str], separator: str = " ") -> str:
    return actions[0] if len(actions) == 1 else f"do {{{separator}" + f",{separator}".join(actions) + " }"


def format_table(table: str, rules: list[Rule]) -> str:
    """Returns the expression that applies the `rules` of one region and table."""
    default = TABLE_DEFAULTS[table]
    if table == "filter":
        return "\n  or ".join([default] + [f"({rule.text})" for rule in rules])
    sessions: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for rule in rules:
        if rule.router:
            sessions[rule.router][rule.neighbor].append(rule.text)
    arms = []
    for router, neighbors in sorted(sessions.items()):
        if table == "origin":
            arms.append((router, " else ".join([*neighbors[""], default])))
        else:
            steps = [(neighbor, format_steps(actions)) for neighbor, actions in sorted(neighbors.items())]
            arms.append((router, format_match("neighbor.name", steps, default, "    ")))
    region_actions = [rule.text for rule in rules if not rule.router]
    return format_steps([format_match("router.name", arms, default, "  "), *region_actions], "\n  ")


class Generator:
    def __init__(self, network_directory: Path, seed: int) -> None:
        self.random = random.Random(seed)
        self.router_regions = {row["name"]: row["region"] for row in read_rows(network_directory / "routers.csv")}
        self.routers = sorted(self.router_regions)
        self.regions = sorted(set(self.router_regions.values()))
        self.sessions: list[tuple[str, str]] = []
        self.border_sessions: list[tuple[str, str]] = []
        provider_sessions = []
        transit_routers: set[str] = set()
        for row in read_rows(network_directory / "links.csv"):
            pair = (row["router"], row["neighbor"])
            directions = [pair, (pair[1], pair[0])]
            self.sessions += directions
            if row["relation"] != "internal" or self.router_regions[pair[0]] != self.router_regions[pair[1]]:
                self.border_sessions += directions
            if row["relation"] == "internal":
                transit_routers.update(pair)
            elif row["relation"] != "peer":
                provider, customer = directions[row["relation"] == "provider"]
                provider_sessions.append((provider, customer))
                transit_routers.add(provider)
        self.border_sessions = self.border_sessions or self.sessions
        self.originated: dict[str, list[str]] = defaultdict(list)
        self.origins: dict[str, list[str]] = defaultdict(list)
        customer_prefixes = set()
        for row in read_rows(network_directory / "destinations.csv"):
            self.originated[row["router"]].append(row["prefix"])
            self.origins[row["prefix"]].append(row["router"])
            if row["class"] == "customer":
                customer_prefixes.add(row["prefix"])
        self.prefixes = sorted(self.origins)
        self.customer_prefixes = sorted(customer_prefixes) or self.prefixes
        self.origin_sessions = [pair for pair in self.sessions if pair[1] in self.originated]
        self.stub_sessions = [
            pair for pair in provider_sessions if pair[1] in self.originated and pair[1] not in transit_routers
        ]

    def draw_block(self) -> str:
        """Returns a block that contains up to 16 neighboring destinations."""
        network = ipaddress.ip_network(self.random.choice(self.prefixes))
        return str(network.supernet(min(network.prefixlen, self.random.randint(1, 4))))

    def draw_prefix_condition(self, router: str) -> str:
        """Returns a test for some of the prefixes of `router`, or for arbitrary blocks."""
        prefixes = self.originated.get(router)
        if not prefixes or self.random.random() < 0.3:
            items = [f"{self.draw_block()} orlonger" for _ in range(self.random.randint(1, 3))]
        else:
            items = [f"{prefix} exact" for prefix in self.random.sample(prefixes, min(len(prefixes), 6))]
        return f"prefix in [{', '.join(items)}]"

    def draw_community(self) -> int:
        return self.random.randint(1, COMMUNITY_COUNT)

    def draw_rule(self, kind: str, policy: Policy) -> Rule:
        """Returns a new rule, and adds the prefix file that it reads, if any, to `policy`."""
        if kind == "allow-list" and not self.stub_sessions:
            kind = "deny-list"
        candidates = {
            "allow-list": self.stub_sessions,
            "deny-list": self.origin_sessions,
            "origin-tag": self.origin_sessions,
            "link-cost": self.sessions,
        }.get(kind, self.border_sessions)
        router, neighbor = self.random.choice(candidates)
        region = self.router_regions[router]
        session = f'session("{router}", "{neighbor}")'
        prefix_condition = self.draw_prefix_condition(neighbor)
        community = self.draw_community()
        has_community = f"route.communities has {community}"
        amount = self.random.choice([5, 10, 20, 50, 100])
        prepend = f"prepend neighbor.region times {self.random.randint(1, 3)}"
        if kind in ("allow-list", "deny-list"):
            path = f"lists/{len(policy.prefix_files):04}.{self.random.choice(['txt', 'json'])}"
            prefixes = self.originated[neighbor]
            policy.prefix_files[path] = prefixes if kind == "allow-list" else prefixes[::5][:40]
            negation = "not " if kind == "allow-list" else ""
            return Rule("filter", region, f'{session} and {negation}prefix in prefixes("../../{path}") exact')
        if kind == "origin-tag":
            text = f"if {prefix_condition} then {{{community}}}"
            return Rule("origin", self.router_regions[neighbor], text, neighbor)
        session_rules = {
            "link-cost": ("cost", f"add {amount}"),
            "prefix-cost": ("cost", f"when({prefix_condition}, add {amount})"),
            "community-cost": ("cost", f"when({has_community} and route.class == customer, add {amount})"),
            "prefix-prepend": ("prepend", f"when({prefix_condition}, {prepend})"),
            "community-prepend": ("prepend", f"when({has_community}, {prepend})"),
            "ingress-tag": ("tagging", f"when({prefix_condition}, insert {community})"),
            "session-tag": ("tagging", f"insert {community}"),
            "strip-tag": ("tagging", f"remove {community}"),
        }
        if kind in session_rules:
            table, text = session_rules[kind]
            return Rule(table, region, text, router, neighbor)
        table, text = {
            "no-export": ("filter", f"{session} and {has_community}"),
            "path-limit": ("filter", f"{session} and route.region_path > {self.random.randint(8, 20)}"),
            "region-filter": ("filter", f"link.relation == peer and {prefix_condition}"),
            "region-cost": ("cost", f'when(is_border and neighbor.region == "{self.router_regions[neighbor]}", add 5)'),
            "slow-link-cost": ("cost", f"when(link.bandwidth_mbps < 40_000 and {prefix_condition}, add {amount})"),
            "drain-router": ("cost", f'when(neighbor.name == "{router}", add 5_000)'),
            "drain-region": ("cost", "when(is_border, add 5_000)"),
            "blackhole": ("filter", f"prefix in [{self.draw_block()} orlonger]"),
            "unsafe-cost": ("cost", f"when({session}, set 0)"),
        }[kind]
        return Rule(table, region, text)

    def build_policy(self, rule_count: int) -> Policy:
        weights = {
            "allow-list": 8, "deny-list": 4, "origin-tag": 10, "link-cost": 12, "prefix-cost": 17, "community-cost": 7,
            "prefix-prepend": 9, "community-prepend": 5, "ingress-tag": 10, "session-tag": 2, "strip-tag": 3,
            "no-export": 5, "path-limit": 4, "region-filter": 2, "region-cost": 1, "slow-link-cost": 1,
        }  # fmt: skip
        policy = Policy([], {})
        for kind in self.random.choices(list(weights), list(weights.values()), k=rule_count):
            policy.rules.append(self.draw_rule(kind, policy))
        return policy

    def edit_policy(self, base: Policy, edit_index: int) -> tuple[str, Policy]:
        """Returns the kind of the edit, and a copy of `base` with that one edit."""
        kinds = [
            "prefix-cost", "list-add", "link-cost", "origin-tag", "delete-rule", "prefix-prepend", "no-export",
            "list-remove", "ingress-tag", "drain-router", "community-cost", "allow-list", "comment", "region-filter",
            "session-tag", "move-rule", "path-limit", "blackhole", "community-prepend", "region-cost", "deny-list",
            "strip-tag", "slow-link-cost", "unsafe-cost", "list-add", "drain-region", "prefix-cost", "delete-rule",
            "link-cost", "absent-med",
        ]  # fmt: skip
        kind = kinds[edit_index % len(kinds)]
        policy = replace(base, rules=list(base.rules), prefix_files=dict(base.prefix_files))
        if kind in ("list-add", "list-remove"):
            path = self.random.choice(sorted(policy.prefix_files))
            prefixes = policy.prefix_files[path]
            added = [*prefixes, self.random.choice(self.prefixes)]
            policy.prefix_files[path] = added if kind == "list-add" else prefixes[1:] or added[1:]
        elif kind == "delete-rule":
            policy.rules.pop(self.random.randrange(len(policy.rules)))
        elif kind == "move-rule":
            last_filters = {rule.region: index for index, rule in enumerate(policy.rules) if rule.table == "filter"}
            policy.rules.insert(0, policy.rules.pop(self.random.choice(list(last_filters.values()))))
        elif kind == "comment":
            policy.comment = f"Reviewed in change {edit_index}."
        elif kind == "absent-med":
            policy.absent_med = "worst"
            policy.comment = f"Change {edit_index}: a missing MED ranks last."
        else:
            policy.rules.append(self.draw_rule(kind, policy))
        return kind, policy

    def render_policy(self, policy: Policy) -> dict[str, str]:
        """Returns the text of each file of `policy`, by relative path."""
        files = {"templates.mr": TEMPLATES}
        tables: dict[tuple[str, str], list[Rule]] = defaultdict(list)
        for rule in policy.rules:
            tables[rule.region, rule.table].append(rule)
        for index, region in enumerate(self.regions):
            for table in TABLE_DEFAULTS:
                expression = format_table(table, tables[region, table])
                files[f"regions/{index:02}/{table}.mr"] = f"# Region {region}\nlet {table}_{index} = {expression}\n"
        dispatch = {
            table: format_match(
                "router.region", [(name, f"{table}_{index}") for index, name in enumerate(self.regions)], default, "  "
            )
            for table, default in TABLE_DEFAULTS.items()
        }
        files["main.mr"] = f"# {policy.comment}\n" + MAIN.format(
            imports="\n".join(f'import "{path}"' for path in files if path.startswith("regions/")),
            filters="\n".join(
                f'  deny router.region == "{name}" and filter_{index}' for index, name in enumerate(self.regions)
            ),
            absent_med=policy.absent_med,
            community_count=COMMUNITY_COUNT,
            **dispatch,
        )
        for path, prefixes in policy.prefix_files.items():
            if path.endswith(".json"):
                files[path] = json.dumps({"NN": [{"prefix": prefix, "exact": True} for prefix in prefixes]}, indent=1)
            else:
                files[path] = "".join(f"{prefix}\n" for prefix in prefixes)
        return files

    def render_assertions(self) -> str:
        def draw_region() -> str:
            return f"region={self.random.choice(self.regions)}"

        def draw_destinations() -> str:
            return ", ".join(self.random.choices(self.customer_prefixes, k=self.random.randint(1, 5)))

        def draw_origin_assertion() -> str:
            prefix = self.random.choice(self.prefixes)
            return f"origin name={','.join(self.origins[prefix])} to {prefix}"

        def draw_avoid_assertion() -> str:
            """Packets to a customer that has one origin stay out of another region if they start in the origin's."""
            prefix = self.random.choice(single_origin_prefixes)
            return f"avoid {draw_region()} from region={self.router_regions[self.origins[prefix][0]]} to {prefix}"

        single_origin_prefixes = [prefix for prefix in self.customer_prefixes if len(self.origins[prefix]) == 1]
        single_origin_prefixes = single_origin_prefixes or self.customer_prefixes
        templates: list[Callable[[], str]] = [
            lambda: f"reachable from {draw_region()} to {draw_destinations()}",
            lambda: f"reachable to {draw_destinations()}",
            draw_origin_assertion,
            draw_avoid_assertion,
            lambda: f"max delay_us {self.random.randint(150, 600)}_000 from {draw_region()}",
            lambda: f"max hops {self.random.randint(40, 80)} to {self.draw_block()}",
            lambda: f"max-increase delay_us 50% from {draw_region()} to {draw_destinations()}",
            lambda: f"avoid name={self.random.choice(self.routers)} from {draw_region()} to {draw_destinations()}",
        ]
        lines = [
            "valley-free",
            "max hops 128",
            "max utilization 90%",
            "max-increase hops 40",
            "prohibited to 192.168.0.0/16, 0.0.0.0/0 ge 25",
            "unreachable to 198.18.0.0/15",
            f"survives link from {draw_region()} to {self.random.choice(self.customer_prefixes)}",
        ]
        lines += [templates[index % len(templates)]() for index in range(ASSERTION_COUNT - len(lines))]
        return "\n".join(lines) + "\n"

    def render_demands(self) -> str:
        rows = ["router,destination,mbps"]
        for _ in range(DEMANDS_PER_ROUTER * len(self.routers)):
            mbps = min(self.random.paretovariate(1.3), 500)
            rows.append(f"{self.random.choice(self.routers)},{self.random.choice(self.customer_prefixes)},{mbps:.2f}")
        return "\n".join(rows) + "\n"


def write_files(directory: Path, files: dict[str, str]) -> None:
    for relative_path, text in files.items():
        path = directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--edit-count", type=int, default=60)
    parser.add_argument("--rule-count", type=int, default=3000)
    arguments = parser.parse_args()
    output_directory: Path = arguments.output_directory
    if output_directory.exists():
        parser.error(f"output_directory {output_directory} exists")

    generator = Generator(arguments.network_directory, arguments.seed)
    policy = generator.build_policy(arguments.rule_count)
    write_files(output_directory / "policy", generator.render_policy(policy))
    write_files(
        output_directory,
        {"assertions.txt": generator.render_assertions(), "network/demands.csv": generator.render_demands()},
    )
    for name in ("routers.csv", "links.csv", "destinations.csv"):
        shutil.copyfile(arguments.network_directory / name, output_directory / "network" / name)
    for edit_index in range(arguments.edit_count):
        kind, edited_policy = generator.edit_policy(policy, edit_index)
        write_files(output_directory / "edits" / f"{edit_index:03}-{kind}", generator.render_policy(edited_policy))


if __name__ == "__main__":
    main()
