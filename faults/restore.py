"""The last step of a run: the controllers lose their disks, and a backup that lacks the newest writes is restored."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cluster import CONTROLLERS
from faults.editor import Editor, pull_version
from faults.expectations import DETECTION_SECONDS, is_same_state
from faults.history import Json
from faults.monitor import PROBE_INTERVAL_SECONDS, Monitor

PENDING_REQUEST_ID = "pending-at-backup"
PENDING_TIMEOUT_SECONDS = 5


def exercise_restore(monitor: Monitor) -> list[str]:
    """Returns the violations. No other client may run, because a restore discards confirmed writes."""
    client, cluster = monitor.client, monitor.cluster
    path = cluster.directory / "backups" / "cluster.backup"
    secrets = {name: client.run_command("token create", {}, name)[1]["token"] for name in ("kept", "revoked")}
    saved_audit = client.run_command("audit", {})[0].reply
    pending_verdicts = [back_up_pending_rollout(monitor, path)]
    client.run_command("token revoke", {}, "revoked")
    discarded = Editor(client, "before-restore").deploy_declaration().reply
    client.run_command("inject", {}, "--reset")
    cluster.power_off_nodes(*CONTROLLERS)
    for controller in CONTROLLERS:
        cluster.erase_disk(controller)
        cluster.restore_backup(path, controller)
    cluster.repair_faults()
    monitor.wait_for_nodes()
    violations = find_token_violations(monitor, secrets, None)
    client.run_command("token confirm", {}, "kept")
    violations += find_token_violations(monitor, secrets, "kept")
    restored_audit = client.run_command("audit", {})[0].reply
    pending_verdicts.append(client.run_command("verdict", {}, PENDING_REQUEST_ID)[0].reply)
    if any(verdict.get("state") != "refused" for verdict in pending_verdicts):
        violations.append(f"restore: expected a refusal before and after the restore, got {pending_verdicts}")
    following = Editor(client, "after-restore").deploy_declaration().reply
    return violations + find_restore_violations(saved_audit, restored_audit, discarded, following)


def back_up_pending_rollout(monitor: Monitor, path: Path) -> Json:
    """Writes a backup to `path` while a paused worker delays a rollout, and returns that rollout's verdict."""
    client, cluster = monitor.client, monitor.cluster
    policy = cluster.directory / "clients" / PENDING_REQUEST_ID / "policy.mr"
    pull_version(client, policy.parent)
    policy.write_text(policy.read_text() + "let marker_pending = 1\n")
    cluster.pause_node(cluster.workers[0])
    with ThreadPoolExecutor(1) as pool:
        arguments = [policy, "--request-id", PENDING_REQUEST_ID]
        rollout = pool.submit(client.run_command, "rollout", {}, *arguments, timeout=PENDING_TIMEOUT_SECONDS)
        while not rollout.done() and not client.run_command("status", {})[0].reply.get("rollouts"):
            monitor.sleep(PROBE_INTERVAL_SECONDS)
        client.run_command("cluster backup", {}, "--out", path)
    cluster.repair_faults()
    monitor.wait_for_nodes()
    return rollout.result()[0].reply


def find_token_violations(monitor: Monitor, secrets: dict[str, str], valid_name: str | None) -> list[str]:
    """Presents each of `secrets` to each node. Only the token `valid_name` may be accepted."""
    monitor.sleep(DETECTION_SECONDS)
    violations = []
    for name, secret in secrets.items():
        for node in monitor.cluster.list_nodes():
            read = monitor.client.send_http_request("identity", {"token": name}, node, "GET /v1/identity", None, secret)
            if read.reply.get("kind") != (None if name == valid_name else "unauthenticated"):
                violations.append(f"restore: {read} gave {read.reply}, but the confirmed token is {valid_name}")
    return violations


def find_restore_violations(saved_audit: Json, restored_audit: Json, discarded: Json, following: Json) -> list[str]:
    """`discarded` and `following` are the verdicts of the rollouts before and after the restore."""
    replies = (saved_audit, restored_audit, discarded, following)
    if violations := [f"restore: a command failed: {reply}" for reply in replies if not reply.get("version")]:
        return violations
    if restored_audit["version"] != saved_audit["version"] or not is_same_state(restored_audit, saved_audit):
        violations.append(f"restore: the running network is {restored_audit}, but the backup has {saved_audit}")
    if following["version"] <= discarded["version"]:
        violations.append(f"restore: version number {following['version']} is reused")
    return violations
