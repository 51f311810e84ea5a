"""Writes a policy of many rules for a network, with 100 assertions and edits that each add or remove one rule.

The output is production.mr, assertions.txt and edits/NNN-KIND/production.mr.
"""

import argparse
import csv
import random
import shutil
from collections import defaultdict
from pathlib import Path
from string import Template

from measure import ROOT

POLICY = Template("""\
import "carrier.mr"

attribute link.bandwidth_mbps: 1..1_000_000
attribute router.region: symbol(64)

let preference = ranked(normal, backup, drained) {
  originate
$originated_preference    normal
  extend
$preference    keep
}
let regions = tags(router.region, rank = count) { originate {router.region}  extend insert router.region }
let metric = distance(max = 16_000_000) {
  originate 0
  extend do {
$penalty    keep,
$metric    add link.delay_us
  }
}
let communities = tags(0..65535, rank = none) {
  originate
$originated_communities    {}
  extend
$communities    keep
}

policy production = filter(lex(class, preference, regions, metric, hops, communities)) {
  deny link.relation != internal and prefix in [0.0.0.0/0 ge 25]
$filter}
""")
# The relative frequency of each kind of rule. Those of the second line apply to many links.
KINDS = {"allow-list": 30, "metric": 30, "session-filter": 8, "backup": 8, "drain": 1, "tag": 5, "ingress-tag": 3}
KINDS |= {"no-export": 4, "tag-penalty": 3, "regional-steering": 4, "wide-links-only": 2, "avoid-region": 2}
COMMUNITY_COUNT = 400
ASSERTION_COUNT = 100

# A section of POLICY, and a line for it.
Rule = tuple[str, str]


class RuleGenerator:
    def __init__(self, network: Path, rng: random.Random) -> None:
        routers, links, destinations = (
            list(csv.DictReader((network / f"{name}.csv").read_text().splitlines()))
            for name in ("routers", "links", "destinations")
        )
        self.rng = rng
        self.regions = sorted({row["region"] for row in routers})
        self.links = [[row["router"], row["neighbor"]] for row in links]
        prefixes = defaultdict(list)
        for row in destinations:
            prefixes[row["router"]].append(row["prefix"])
        self.origins = list(prefixes.items())

    def generate_rule(self, kind: str) -> Rule:
        rng = self.rng
        (router, neighbor), (origin, prefixes) = rng.sample(rng.choice(self.links), 2), rng.choice(self.origins)
        session = f'router.name == "{router}" and neighbor.name == "{neighbor}"'
        some_prefixes = f"prefix in [{', '.join(rng.sample(prefixes, min(len(prefixes), rng.randint(1, 12))))}]"
        most_prefixes = f"prefix in [{', '.join(rng.sample(prefixes, len(prefixes) - len(prefixes) // 30))}]"
        region, tag, amount = rng.choice(self.regions), rng.randrange(COMMUNITY_COUNT), rng.randrange(100, 50_000)
        enters_region = f'router.region == "{region}" and neighbor.region != "{region}"'
        has_tag, from_origin = f"route.communities has {tag}", f'neighbor.name == "{origin}" and route.hops == 0'
        return {
            "allow-list": ("filter", f"deny {from_origin} and not {most_prefixes}"),
            "metric": ("metric", f"if {session} then add {amount} else"),
            "session-filter": ("filter", f"deny {session} and {some_prefixes}"),
            "backup": ("originated_preference", f'if router.name == "{origin}" and {some_prefixes} then backup else'),
            "drain": ("preference", f'if neighbor.name == "{neighbor}" then set drained else'),
            "tag": ("originated_communities", f"if {some_prefixes} then {{{tag}}} else"),
            "ingress-tag": ("communities", f"if {from_origin} then insert {tag} else"),
            "no-export": ("filter", f"deny {enters_region} and link.relation == peer and {has_tag}"),
            "tag-penalty": ("penalty", f"if link.relation != internal and {has_tag} then add {amount} else keep,"),
            "regional-steering": ("metric", f"if {enters_region} and {some_prefixes} then add 200_000 else"),
            "wide-links-only": ("metric", f"if link.bandwidth_mbps < 40_000 and {some_prefixes} then add 90_000 else"),
            "avoid-region": ("filter", f'deny route.regions has "{region}" and route.hops > 9 and {some_prefixes}'),
        }[kind]

    def generate_assertion(self) -> str:
        region, prefix = self.rng.choice(self.regions), self.rng.choice(self.rng.choice(self.origins)[1])
        return f"max delay_us 2000000 from region={region}" + self.rng.choice(["", f" to {prefix}"])


def write_policy(directory: Path, rules: list[Rule]) -> None:
    sections: dict[str, str] = defaultdict(str)
    for section, line in rules:
        sections[section] += f"    {line}\n"
    directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(ROOT / "examples/policies/library/carrier.mr", directory)
    (directory / "production.mr").write_text(POLICY.substitute(sections))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--rule-count", type=int, default=2_700)
    parser.add_argument("--edit-count", type=int, default=40)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rng, directory = random.Random(arguments.seed), arguments.output_directory
    generator, weights = RuleGenerator(arguments.network, rng), [KINDS[kind] for kind in arguments.kinds]
    kinds = rng.choices(arguments.kinds, weights, k=arguments.rule_count)
    rules = list(map(generator.generate_rule, kinds))
    write_policy(directory, rules)
    assertions = ["valley-free", *(generator.generate_assertion() for _ in range(ASSERTION_COUNT - 1))]
    (directory / "assertions.txt").write_text("\n".join(assertions) + "\n")
    edit_kinds = [*arguments.kinds, *rng.choices(arguments.kinds, weights, k=arguments.edit_count)]
    for number, kind in enumerate(edit_kinds[: arguments.edit_count]):
        index = rng.randrange(len(rules))
        if number >= len(arguments.kinds) and rng.random() < 0.25:
            kind, edited = f"remove-{kinds[index]}", rules[:index] + rules[index + 1 :]
        else:
            edited = [*rules[:index], generator.generate_rule(kind), *rules[index:]]
        write_policy(directory / f"edits/{number:03}-{kind}", edited)


if __name__ == "__main__":
    main()
