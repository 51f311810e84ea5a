"""The requests that change nothing."""

import random
import tempfile
from pathlib import Path

from faults.client import DEFAULT_TIMEOUT_SECONDS, TIMEOUTS_SECONDS, Client
from faults.cluster import CONTROLLERS
from faults.editor import pull_version
from faults.expectations import list_commits
from faults.history import CHANGE_COMMANDS, Json, Operation
from faults.network import read_rows
from faults.policies import HARMFUL_POLICY, UNSAFE_POLICY


def verify_policy(client: Client, generator: random.Random) -> Operation:
    serial, is_safe = next(client.serials), generator.random() < 0.9
    values = {"variant": generator.randrange(len(client.policies.variants)), str(serial): serial}
    request = {"serial": serial, "is_safe": is_safe, "submitted": {"policy": values}}
    return client.submit_file(
        "verify", request, client.policies.format_policy(values) if is_safe else UNSAFE_POLICY, "--allow-loss"
    )


def verify_harmful_policy(client: Client, _generator: random.Random) -> None:
    (path := client.cluster.directory / "clients" / "harmful.mr").write_text(HARMFUL_POLICY)
    client.run_command("verify", {}, path, recorded_command="harmful verify")


def read_routes(client: Client, node: str | None, timeout: int) -> None:
    client.submit_file(
        "routes", {"node": node}, "\n".join(client.network.sample_prefixes), "--prefixes", timeout=timeout
    )


def read_running_network(client: Client, generator: random.Random, node: str | None = None) -> None:
    command = generator.choice(["audit", "routes", "status"])
    if command == "routes":
        read_routes(client, node, min(TIMEOUTS_SECONDS))
    else:
        client.run_command(command, {"node": node}, timeout=min(TIMEOUTS_SECONDS))


def read_worker(client: Client, generator: random.Random) -> None:
    read_running_network(client, generator, generator.choice(list(client.cluster.workers)))


def read_history(client: Client, version_count: int) -> None:
    client.run_command("history", {"limit": version_count}, "--limit", version_count)


def list_request_ids(client: Client) -> list[str]:
    verdicts = client.recorder.history.select_results("verify", *CHANGE_COMMANDS)
    return list(dict.fromkeys(verdict.reply["request_id"] for verdict in verdicts))


def read_stored_data(client: Client, generator: random.Random) -> None:
    command = generator.choice(["history", "verdict", "pull", "token list", "assertions show", "assertions show"])
    if command == "history":
        read_history(client, 5)
    elif command == "verdict":
        request_id = generator.choice(list_request_ids(client)[-10:])
        client.run_command("verdict", {"request_id": request_id}, request_id)
    elif command == "pull":
        with tempfile.TemporaryDirectory(dir=client.cluster.directory) as directory:
            commit = generator.choice(list_commits(client.recorder.history))
            pull_version(client, Path(directory), commit.reply["version"])
    else:
        client.run_command(command, {})


def read_backup(client: Client, _generator: random.Random) -> None:
    """Takes a backup, and restores it into an unused directory to learn its version and tokens."""
    with tempfile.TemporaryDirectory(dir=client.cluster.directory) as directory:
        path = Path(directory) / "backup"
        client.run_command(
            "cluster backup",
            {},
            f"--out={path}",
            recorded_command="backup",
            read_output=lambda: client.cluster.restore_backup(path, CONTROLLERS[0], Path(directory) / "node"),
        )


def read_diff(client: Client, generator: random.Random) -> None:
    variant, prefixes = generator.randrange(len(client.policies.variants)), client.network.sample_prefixes
    with tempfile.TemporaryDirectory(dir=client.cluster.directory) as directory:
        policy, output = Path(directory) / "policy.mr", Path(directory) / "diff.csv"

        def read_changes() -> Json:
            rows = [row for row in read_rows(output) if row["prefix"] in prefixes]
            return {
                "changes": {
                    f"{row['prefix']} {row['router']}": [row["old_next_hop"], row["new_next_hop"]] for row in rows
                }
            }

        policy.write_text(client.policies.variants[variant])
        arguments = [policy, "--out", output, "--prefixes", ",".join(prefixes)]
        client.run_command("diff", {"variant": variant}, *arguments, read_output=read_changes)


def explain_route(client: Client, generator: random.Random) -> None:
    router, prefix = generator.choice(client.network.sample_routers), generator.choice(client.network.sample_prefixes)
    request, variant = {"route": f"{prefix} {router}"}, generator.randrange(len(client.policies.variants))
    if generator.random() < 0.5:
        client.run_command("explain", request, router, prefix, timeout=generator.choice(TIMEOUTS_SECONDS))
    else:
        text = client.policies.variants[variant]
        client.submit_file("explain", {**request, "variant": variant}, text, router, prefix, "--policy")


def sweep_regions(client: Client, generator: random.Random) -> None:
    timeout = generator.choice([min(TIMEOUTS_SECONDS), *[DEFAULT_TIMEOUT_SECONDS] * 3])
    client.run_command("sweep", {}, "--failures=region", timeout=timeout)
