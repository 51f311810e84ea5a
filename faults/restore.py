"""The last step of a run: the controllers lose their disks, and a backup that lacks the newest version is restored."""

from faults.cluster import CONTROLLERS
from faults.editor import Editor
from faults.expectations import is_same_state
from faults.history import Json
from faults.monitor import Monitor


def exercise_restore(monitor: Monitor) -> list[str]:
    """Returns the violations. No other client may run, because a restore discards confirmed writes."""
    client, cluster = monitor.client, monitor.cluster
    path = cluster.directory / "backups" / "cluster.backup"
    saved_audit = client.run_command("audit", {})[0].reply
    client.run_command("cluster backup", {}, "--out", path)
    discarded = Editor(client, "before-restore").deploy_declaration().reply
    client.run_command("inject", {}, "--reset")
    cluster.power_off_nodes(*CONTROLLERS)
    for controller in CONTROLLERS:
        cluster.erase_disk(controller)
    cluster.restore_backup(path, CONTROLLERS[0])
    cluster.repair_faults()
    monitor.wait_for_nodes()
    restored_audit = client.run_command("audit", {})[0].reply
    following = Editor(client, "after-restore").deploy_declaration().reply
    return find_restore_violations(saved_audit, restored_audit, discarded, following)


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
