"""The faults. Each method of `Injector` injects one and holds it; the caller repairs the cluster."""

import contextlib
import random
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults.client import DEFAULT_TIMEOUT_SECONDS
from faults.cluster import CONTROLLERS
from faults.expectations import DETECTION_SECONDS
from faults.monitor import Monitor, RunAbortedError
from faults.readers import list_request_ids, verify_policy

# The share of faults that are repaired at a random time, which may precede their detection.
TRANSIENT_PROBABILITY = 0.3
FSYNC_DELAYS_MILLISECONDS = (500, 1000)
# After this many writes, the leader has compacted its log, so an empty controller needs a snapshot.
COMPACTION_WRITE_COUNT = 130
REPLACEMENT_SECONDS = 45
MAX_DATABASE_BYTES = 1 << 36


class Injector:
    def __init__(self, monitor: Monitor, generator: random.Random) -> None:
        self.lost_reply_count = 0
        self._monitor = monitor
        self._cluster = monitor.cluster
        self._generator = generator

    def kill_node(self) -> None:
        self._cluster.kill_nodes(node := self._choose_node())
        self._hold_fault(f"kill {node}")

    def pause_node(self) -> None:
        self._cluster.pause_node(node := self._choose_node())
        self._hold_fault(f"pause {node}")

    def restore_old_disk(self) -> None:
        self._cluster.power_off_nodes(node := self._choose_node())
        self._cluster.restore_disk(node)
        self._hold_fault(f"old-disk {node}")

    def erase_disk(self) -> None:
        self._cluster.power_off_nodes(node := self._choose_node())
        self._cluster.erase_disk(node)
        self._hold_fault(f"empty-disk {node}")

    def fill_disk(self) -> None:
        self._cluster.fill_disk(node := self._choose_node())
        self._hold_fault(f"full-disk {node}")
        if node in CONTROLLERS and node not in self._cluster.list_exited_nodes():
            self._free_disk(node)

    def fill_disk_during_catch_up(self) -> None:
        """Restarts an empty controller with more space after each exit, so that its disk fills at each step in turn."""
        cluster = self._cluster
        cluster.power_off_nodes(node := self._generator.choice(CONTROLLERS))
        cluster.erase_disk(node)
        cluster.full_disk_nodes.add(node)
        self._monitor.begin_interval(f"full-catch-up {node}")
        generator = random.Random(self._generator.random())
        while self._count_confirmed_writes() < COMPACTION_WRITE_COUNT:
            self._require_verdict(generator)
        max_file_bytes = self._generator.randrange(1 << 18, 1 << 19)
        cluster.start_node(node, max_file_bytes)
        while self._wait_for_exit(node):
            if not cluster.has_exited_after_failed_write(node):
                exit_status = cluster.processes[node].returncode
                raise RunAbortedError(f"{node} exited with status {exit_status} without a failed write")
            if (max_file_bytes := 3 * max_file_bytes // 2) > MAX_DATABASE_BYTES:
                raise RunAbortedError(f"{node} still exits with a file size limit of {max_file_bytes} bytes")
            cluster.kill_nodes(node)
            cluster.start_node(node, max_file_bytes)
        self._free_disk(node)

    def delay_fsync(self) -> None:
        """Slows the disks of all controllers and some workers. A verdict must follow, also after an election."""
        milliseconds = self._generator.choice(FSYNC_DELAYS_MILLISECONDS)
        workers = self._generator.sample(self._cluster.workers, self._generator.randint(1, len(self._cluster.workers)))
        for node in CONTROLLERS + workers:
            self._cluster.delay_fsync(node, milliseconds)
        self._monitor.begin_interval(f"slow-fsync of {milliseconds} ms on the controllers and {workers}")
        self._require_verdict(self._generator)
        self._monitor.refresh_status()
        self._monitor.end_interval()
        self._cluster.kill_nodes(self._monitor.leader)
        self._monitor.begin_interval(f"slow-fsync: kill {self._monitor.leader}")
        self._require_verdict(self._generator)
        if not self._cluster.delayed_fsync_count:
            raise RunAbortedError("no fsync was delayed: --binary must be linked dynamically")

    def kill_all_nodes(self) -> None:
        self._cluster.power_off_nodes(*self._cluster.list_nodes())
        description = "kill-all"
        if self._generator.random() < 0.5:
            self._cluster.erase_disk(node := self._choose_node())
            description += f" and erase {node}"
        self._hold_fault(description)

    def restart_without_quorum(self) -> None:
        controllers = self._generator.sample(CONTROLLERS, self._generator.randint(2, 3))
        worker = self._generator.choice(self._cluster.workers)
        self._cluster.power_off_nodes(*controllers, worker)
        self._hold_fault(f"no-quorum: kill {controllers} and {worker}")
        self._monitor.end_interval()
        if has_old_disk := self._generator.random() < 0.5:
            self._cluster.restore_disk(worker)
        self._cluster.start_node(worker)
        self._hold_fault(f"no-quorum: start {worker} with its {'old' if has_old_disk else 'current'} disk")

    def kill_leader_before_reply(self) -> None:
        """Loses the reply to a committed `token create`, and revokes the token before the command can retry.

        With one controller and all workers paused, the leader commits the writes of every client, but confirms none.
        """
        client, leader = self._monitor.client, self._monitor.leader
        name = f"lost-reply-{next(client.serials)}"
        paused_nodes = [
            self._generator.choice([node for node in CONTROLLERS if node != leader]),
            *self._cluster.workers,
        ]
        for node in paused_nodes:
            self._cluster.pause_node(node)
        self._monitor.begin_interval(f"lost-reply: pause {paused_nodes}", expects_convergence=False)
        with ThreadPoolExecutor(1) as pool:
            creation = pool.submit(client.run_command, "token create", {"token": name, "is_paused": True}, name)
            self._monitor.sleep(2)
            client.signal_command(name, signal.SIGSTOP)
            try:
                self._monitor.end_interval()
                self._cluster.kill_nodes(leader)
                for node in paused_nodes:
                    self._cluster.resume_node(node)
                self._monitor.begin_interval(f"lost-reply: kill {leader}")
                if name in client.run_command("token list", {})[0].reply.get("tokens", []) and not creation.done():
                    self.lost_reply_count += 1
                    client.run_command("token revoke", {"token": name}, name)
            finally:
                client.signal_command(name, signal.SIGCONT)
        client.run_command("token list", {})

    def kill_leader_after_commit(self) -> None:
        """Kills the leader when it has committed a rollout and begins the last write before its reply."""
        self._cluster.pause_trigger = b"marking the committed version as deployed"
        deadline = time.monotonic() + DEFAULT_TIMEOUT_SECONDS
        while not self._cluster.paused_nodes:
            if time.monotonic() > deadline:
                raise RunAbortedError(f"no node logged {self._cluster.pause_trigger!r} in {DEFAULT_TIMEOUT_SECONDS} s")
            self._monitor.sleep(0.01)
        self._cluster.kill_nodes(leader := min(self._cluster.paused_nodes))
        self._hold_fault(f"kill-at-commit {leader}")

    def throttle_node(self) -> None:
        """Lets a node run, and so read its sockets, for about a tenth of the time."""
        self._cluster.throttled_nodes.add(node := self._choose_node())
        self._monitor.begin_interval(f"slow-reader {node}", expects_convergence=False)
        for _ in range(8):
            self._cluster.pause_node(node)
            self._monitor.sleep(self._generator.uniform(0.3, 1.5))
            self._cluster.resume_node(node)
            self._monitor.sleep(0.1)
        self._cluster.throttled_nodes.remove(node)

    def mark_worker_stopped(self) -> None:
        """Pauses the worker first, because a machine that is off does not close its connections."""
        self._cluster.pause_node(worker := self._generator.choice(self._cluster.workers))
        self._monitor.begin_interval(f"pause {worker}")
        self._monitor.end_interval()
        self._run_admin_command("mark-stopped", worker)
        self._cluster.kill_nodes(worker)
        self._hold_fault(f"mark-stopped {worker}")

    def replace_worker(self) -> None:
        old_worker = self._generator.choice(self._cluster.workers)
        new_worker = self._cluster.configure_worker()
        self._cluster.start_node(new_worker)
        self._run_admin_command("add-worker", new_worker)
        self._cluster.workers.append(new_worker)
        self._cluster.back_up_disk(new_worker)
        self._monitor.wait_for_nodes()
        self._hold_fault(f"add-worker {new_worker}")
        self._monitor.end_interval()
        self._cluster.power_off_nodes(old_worker)
        self._cluster.workers.remove(old_worker)
        self._run_admin_command("evict", old_worker)
        self._monitor.wait_for_nodes()
        self._hold_fault(f"evict {old_worker}")

    def isolate_replaced_worker(self) -> None:
        """A standby replaces a worker that is cut off, and perhaps paused. The worker then returns among rollouts."""
        cluster, monitor = self._cluster, self._monitor
        worker, standby = self._generator.choice(cluster.workers), cluster.configure_worker()
        cluster.start_node(standby)
        self._run_admin_command("add-worker", standby, "--standby")
        cluster.back_up_disk(standby)
        cluster.cut_connections([worker], [standby, *(node for node in cluster.list_nodes() if node != worker)])
        if is_paused := self._generator.random() < 0.5:
            cluster.pause_node(worker)
        cluster.replaced_workers.add(worker)
        monitor.begin_interval(f"standby: cut {worker} (paused: {is_paused})", expects_convergence=False)
        deadline = time.monotonic() + REPLACEMENT_SECONDS
        while not any(node["id"] == standby and node["routers"] for node in monitor.refresh_status()):
            if time.monotonic() > deadline:
                raise RunAbortedError(f"{standby} did not replace {worker} in {REPLACEMENT_SECONDS} s")
            monitor.sleep(0.2)
        if is_paused:
            cluster.resume_node(worker)
        audit = monitor.client.run_command("audit", {"node": worker})[0]
        if not audit.reply.get("converged") or audit.reply["is_version_confirmed"]:
            raise RunAbortedError(f"{audit}: expected a converged state of an unconfirmed version, got {audit.reply}")
        monitor.end_interval()
        cluster.workers.remove(worker)
        cluster.workers.append(standby)
        cluster.repair_faults()
        monitor.begin_interval(f"standby: {worker} returns")
        monitor.end_interval()
        self._run_admin_command("evict", worker)
        cluster.kill_nodes(worker)
        self._hold_fault(f"standby: evict {worker}")

    def partition_fully(self) -> None:
        self._split_nodes("partition", is_one_way=False)

    def partition_one_way(self) -> None:
        self._split_nodes("one-way-partition", is_one_way=True)

    def partition_partially(self) -> None:
        node = self._choose_node()
        others = [other for other in self._cluster.list_nodes() if other != node]
        peers = sorted(self._generator.sample(others, self._generator.randint(1, len(others) - 1)))
        self._cluster.cut_connections([node], peers)
        self._hold_fault(f"partial-partition {node} from {peers}")

    def restart_in_isolation(self) -> None:
        """A worker that rollouts have skipped starts again, and reaches no other node."""
        self._cluster.power_off_nodes(worker := self._generator.choice(self._cluster.workers))
        self._monitor.begin_interval(f"isolated-restart: kill {worker}")
        self._monitor.end_interval()
        self._run_admin_command("mark-stopped", worker)
        self._cluster.marked_workers.add(worker)
        self._monitor.begin_interval(f"isolated-restart: mark-stopped {worker}")
        self._monitor.sleep(DETECTION_SECONDS)
        self._monitor.end_interval()
        self._cluster.cut_connections([worker], [node for node in self._cluster.list_nodes() if node != worker])
        self._cluster.start_node(worker)
        self._monitor.begin_interval(f"isolated-restart: start {worker}", expects_convergence=False)
        audit = self._monitor.client.run_command("audit", {"node": worker})[0]
        if not audit.reply.get("converged") or audit.reply["is_version_confirmed"]:
            raise RunAbortedError(f"{audit}: expected a converged state of an unconfirmed version, got {audit.reply}")

    def _split_nodes(self, name: str, is_one_way: bool) -> None:
        nodes = self._cluster.list_nodes()
        side = sorted(self._generator.sample(nodes, self._generator.randint(1, len(nodes) - 1)))
        self._cluster.cut_connections(side, [node for node in nodes if node not in side], is_one_way)
        self._hold_fault(f"{name} {side} from the rest")

    def _choose_node(self) -> str:
        worker, controller = self._generator.choice(self._cluster.workers), self._generator.choice(CONTROLLERS)
        return self._generator.choice([worker, worker, controller, self._monitor.leader])

    def _hold_fault(self, description: str) -> None:
        is_transient = self._generator.random() < TRANSIENT_PROBABILITY
        self._monitor.begin_interval(description, expects_convergence=not is_transient)
        self._monitor.sleep(self._generator.uniform(0, DETECTION_SECONDS if is_transient else 3))

    def _free_disk(self, node: str) -> None:
        """A write may have just failed. The exit of `node` must precede the repair, which restarts it."""
        self._cluster.free_disk(node)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._cluster.processes[node].wait(DETECTION_SECONDS)

    def _count_confirmed_writes(self) -> int:
        writes = self._monitor.client.recorder.history.select_results("inject", "assertions set", "token create")
        return len(writes) + len(list_request_ids(self._monitor.client))

    def _require_verdict(self, generator: random.Random) -> None:
        if "error" in (verify := verify_policy(self._monitor.client, generator)).reply:
            raise RunAbortedError(f"{verify} gave no verdict: {verify.reply}")

    def _wait_for_exit(self, node: str) -> bool:
        """Returns False if `node` is `up` instead, or is still running after `DETECTION_SECONDS`."""
        process, deadline = self._cluster.processes[node], time.monotonic() + DETECTION_SECONDS
        while process.poll() is None:
            states = {entry["pid"]: entry["state"] for entry in self._monitor.refresh_status()}
            if states.get(process.pid) == "up" or time.monotonic() > deadline:
                return False
            self._monitor.sleep(0.1)
        return True

    def _run_admin_command(self, command: str, worker: str, *options: str) -> None:
        operation = self._monitor.client.run_command(f"cluster {command}", {"worker": worker}, worker, *options)[0]
        if operation.exit_status != 0:
            raise RunAbortedError(f"{operation} failed: {operation.reply}")


PARTITIONS: dict[str, Callable[[Injector], None]] = {
    "partition": Injector.partition_fully,
    "one-way-partition": Injector.partition_one_way,
    "partial-partition": Injector.partition_partially,
    "isolated-restart": Injector.restart_in_isolation,
    "standby": Injector.isolate_replaced_worker,
}
FAULTS: dict[str, Callable[[Injector], None]] = {
    "kill": Injector.kill_node,
    "pause": Injector.pause_node,
    "old-disk": Injector.restore_old_disk,
    "empty-disk": Injector.erase_disk,
    "full-disk": Injector.fill_disk,
    "full-catch-up": Injector.fill_disk_during_catch_up,
    "slow-fsync": Injector.delay_fsync,
    "kill-all": Injector.kill_all_nodes,
    "no-quorum": Injector.restart_without_quorum,
    "lost-reply": Injector.kill_leader_before_reply,
    "kill-at-commit": Injector.kill_leader_after_commit,
    "slow-reader": Injector.throttle_node,
    "mark-stopped": Injector.mark_worker_stopped,
    "replace-worker": Injector.replace_worker,
    **PARTITIONS,
}
