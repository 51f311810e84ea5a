"""The policies that clients submit: one of a few variants, followed by a declaration for each other value."""

import re

from faults.contents import UNKNOWN_VARIANT

RANKINGS = [
    "class, regions, delay, hops",
    "class, delay, regions, hops",
    "class, hops, delay, regions",
]
UNSAFE_RANKING = "class, regions, delay"
POLICY_TEMPLATE = """\
attribute link.relation: enum(customer, peer, provider, internal)
attribute link.delay_us: 0..500_000
attribute router.region: symbol(64)
attribute origin.class: enum(customer, peer, provider)
let class = ranked(customer, peer, provider) {
  originate origin.class
  extend match link.relation {
    customer => map { customer -> customer },
    peer => map { customer -> peer },
    provider => set provider,
    internal => keep,
  }
}
let regions = tags(router.region, rank = count) { originate {router.region}  extend insert router.region }
let delay = distance(max = 16_000_000) { originate 0  extend add link.delay_us }
let hops = distance(max = 255) { originate 0  extend add 1 }
policy generated = lex(%s)
"""
DEFAULT_VARIANTS = [POLICY_TEMPLATE % ranking for ranking in RANKINGS]
UNSAFE_POLICY = POLICY_TEMPLATE % UNSAFE_RANKING
HARMFUL_POLICY = "policy harmful = filter(distance(max = 255) { originate 0  extend add 1 }) { deny true }\n"
VALUE_PATTERN = re.compile(r"^let marker_(\w+) = (\d+)\n", re.MULTILINE)


class Policies:
    def __init__(self, variants: list[str]) -> None:
        self.variants = list(dict.fromkeys(text.rstrip() + "\n" for text in variants))

    def format_policy(self, values: dict[str, int]) -> str:
        lines = (f"let marker_{name} = {value}\n" for name, value in values.items() if name != "variant")
        return self.variants[values["variant"]] + "".join(lines)

    def parse_policy(self, text: str) -> dict[str, int]:
        body = VALUE_PATTERN.sub("", text)
        variant = self.variants.index(body) if body in self.variants else UNKNOWN_VARIANT
        return {"variant": variant} | {name: int(value) for name, value in VALUE_PATTERN.findall(text)}
