"""Reduces replies to the fields that the checks read, so that a full-scale history fits in memory."""

import hashlib
import json
import re

from faults.history import Json
from faults.network import Network, parse_event_serial
from faults.policies import Policies

# An assertion `max hops N` with N above this always holds, and identifies the write that stored it.
ASSERTION_HOPS_OFFSET = 1000


def hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def hash_routes(rows: list[Json]) -> str:
    columns = ("prefix", "router", "status", "next_hop", "path")
    return hash_text("\n".join(sorted(",".join(row[column] for column in columns) for row in rows)))


def summarize_tables(rows: list[Json], network: Network) -> dict[str, Json]:
    """Returns the hash of the rows of each sample prefix, and the routers that have none."""
    tables = {prefix: [row for row in rows if row["prefix"] == prefix] for prefix in network.sample_prefixes}
    return {
        prefix: {
            "hash": hash_routes(table),
            "absent_routers": sorted(network.router_names.difference(row["router"] for row in table)),
        }
        for prefix, table in tables.items()
    }


def find_path_errors(rows: list[Json], origins: set[tuple[str, str]]) -> list[str]:
    """Returns the loops and stale paths in `rows`. No topology permits them."""
    paths = {(row["prefix"], row["router"]): row["path"].split() for row in rows if row["status"] == "routed"}
    errors = []
    for (prefix, router), path in paths.items():
        if len(set(path)) != len(path):
            errors.append(f"{prefix} at {router}: path {path} has a loop")
        elif not path or (prefix, path[-1]) not in origins:
            errors.append(f"{prefix} at {router}: path {path} does not end at an origin")
        elif len(path) > 1 and paths.get((prefix, path[1])) != path[1:]:
            errors.append(f"{prefix} at {router}: path {path} does not extend the path of its next hop")
    return errors


def parse_assertion_serial(text: str) -> int:
    """Returns the serial of the write that stored the assertions `text`, or 0 if there are none."""
    bounds = map(int, re.findall(r"^max hops (\d+)$", text, re.MULTILINE))
    return max([ASSERTION_HOPS_OFFSET, *bounds]) - ASSERTION_HOPS_OFFSET


def hash_failures(failures: list[Json]) -> str:
    keys = ("name", "lost_count", "lost_with_origin_count", "changed_count")
    return hash_text(
        json.dumps(sorted([failure[key] for key in keys] for failure in failures if failure["lost_count"]))
    )


def summarize_reply(reply: Json, network: Network, policies: Policies) -> Json:
    omitted_keys = ("derivation", "properties", "witness", "warnings", "source_diff", "candidates", "stops")
    summary = {key: value for key, value in reply.items() if key not in omitted_keys}
    if "assertions" in reply:
        results = summary.pop("assertions") or []
        summary["assertion_serial"] = parse_assertion_serial("\n".join(result["text"] for result in results))
    if "text" in reply:
        summary["assertion_serial"] = parse_assertion_serial(summary.pop("text"))
    if "failures" in reply:
        summary["failures_hash"] = hash_failures(summary.pop("failures"))
    if "tokens" in reply:
        summary["tokens"] = [token if isinstance(token, str) else token["name"] for token in reply["tokens"]]
    if "phase" in reply:
        summary["phases"] = [phase] if (phase := summary.pop("phase")) else []
    if "state" in reply:
        summary["verdict_hash"] = hash_text(json.dumps(reply, sort_keys=True))
    if "events" in reply:
        summary["event_serial"] = parse_event_serial(summary.pop("events"))
    if reply.get("diff"):
        summary["diff"] = {key: value for key, value in reply["diff"].items() if key.endswith("_count")}
    if "outage" in reply:
        summary["outage"] = {key: reply["outage"][key] for key in ("workers", "partitions")}
    if fleet := summary.pop("fleet", None):
        summary["replacements"] = fleet["replacements"]
    if "nodes" in reply:
        keys = ("id", "state", "is_leader", "version", "error")
        summary["nodes"] = [{key: node.get(key) for key in keys} for node in reply["nodes"]]
    if "versions" in reply:
        summary["versions"] = [
            {
                "version": entry["version"],
                "message": entry["message"],
                "content": {"policy": policies.parse_policy("".join(entry["source"]["files"].values()))},
                "verdict": summarize_reply(entry["verdict"], network, policies),
            }
            for entry in reply["versions"]
        ]
    if "routes" in reply:
        rows = summary.pop("routes")
        summary["row_count"] = len(rows)
        summary["routes_hash"] = hash_routes(rows)
        summary["tables"] = summarize_tables(rows, network)
        summary["route_versions"] = sorted({row["version"] for row in rows})
        summary["path_errors"] = find_path_errors(rows, network.origins)[:5]
    return summary
