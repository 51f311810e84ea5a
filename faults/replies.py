"""Reduces replies to the fields that the checks read, so that a full-scale history fits in memory."""

import hashlib
import json

from faults.history import Json
from faults.inputs import parse_event_serial


def hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def hash_routes(rows: list[Json]) -> str:
    columns = ("prefix", "router", "status", "next_hop", "path")
    return hash_text("\n".join(sorted(",".join(row[column] for column in columns) for row in rows)))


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


def summarize_reply(reply: Json, origins: set[tuple[str, str]]) -> Json:
    summary = {key: value for key, value in reply.items() if key not in ("derivation", "properties", "witness")}
    if "state" in reply:
        summary["verdict_hash"] = hash_text(json.dumps(reply, sort_keys=True))
    if "events" in reply:
        summary["event_serial"] = parse_event_serial(summary.pop("events"))
    if reply.get("diff"):
        summary["diff"] = {key: value for key, value in reply["diff"].items() if key.endswith("_count")}
    if "outage" in reply:
        summary["outage"] = {key: reply["outage"][key] for key in ("workers", "partitions")}
    if "nodes" in reply:
        keys = ("id", "state", "is_leader", "version", "error")
        summary["nodes"] = [{key: node.get(key) for key in keys} for node in reply["nodes"]]
    if "versions" in reply:
        summary["versions"] = [
            {
                "version": entry["version"],
                "message": entry["message"],
                "source_hash": hash_text("".join(entry["source"]["files"].values())),
                "verdict": summarize_reply(entry["verdict"], origins),
            }
            for entry in reply["versions"]
        ]
    if "routes" in reply:
        rows = summary.pop("routes")
        summary["row_count"] = len(rows)
        summary["routes_hash"] = hash_routes(rows)
        summary["route_versions"] = sorted({row["version"] for row in rows})
        summary["path_errors"] = find_path_errors(rows, origins)[:5]
    return summary
