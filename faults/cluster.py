"""The processes, disks and connectivity of one cluster."""

import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import threading
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

from faults.history import Json
from faults.namespaces import Namespaces

CONTROLLERS = ["controller-1", "controller-2", "controller-3"]
SLOW_FSYNC_SOURCE = Path(__file__).with_name("slow_fsync.c")
FULL_DISK_MESSAGE = b"File too large"


@dataclass
class FaultState:
    """The faults in force."""

    workers: set[str]
    # The nodes that are killed, paused or powered off.
    down_nodes: set[str]
    cut_pairs: set[tuple[str, str]]
    is_cut_one_way: bool = False
    # The workers that the leader can prove to be stopped, or that an operator has marked so.
    stopped_workers: set[str] = field(default_factory=set)
    full_disk_nodes: set[str] = field(default_factory=set)
    throttled_nodes: set[str] = field(default_factory=set)
    # The workers that a standby replaces, whether they run or are paused.
    replaced_workers: set[str] = field(default_factory=set)


def find_free_port() -> int:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return int(listener.getsockname()[1])


class Cluster:
    """Each node has its own address: in a namespace, or on loopback if `namespaces` is None."""

    def __init__(self, binary: Path, directory: Path, namespaces: Namespaces | None) -> None:
        self.directory = directory
        self.config_path = directory / "config" / "cluster.toml"
        self.workers: list[str] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.paused_nodes: set[str] = set()
        self.throttled_nodes: set[str] = set()
        self.full_disk_nodes: set[str] = set()
        self.slow_disk_nodes: set[str] = set()
        self.delayed_fsync_count = 0
        self.marked_workers: set[str] = set()
        self.replaced_workers: set[str] = set()
        self.cut_pairs: set[tuple[str, str]] = set()
        self.is_cut_one_way = False
        # The first node that logs this text is paused at once.
        self.pause_trigger: bytes | None = None
        self._binary = binary
        self._namespaces = namespaces
        self._host_count = 0
        self._log_threads: dict[str, threading.Thread] = {}
        # The nodes whose latest process has logged `FULL_DISK_MESSAGE`.
        self._nodes_with_failed_write: set[str] = set()
        self._environment = dict(os.environ)
        self._port = find_free_port()

    def list_nodes(self) -> list[str]:
        return CONTROLLERS + self.workers

    def get_fault_state(self) -> FaultState:
        ended_nodes = set(self.list_nodes()) - set(self.processes)
        killed_workers = {worker for worker in ended_nodes & set(self.workers) if not self.is_powered_off(worker)}
        return FaultState(
            set(self.workers),
            ended_nodes | self.paused_nodes,
            self.cut_pairs,
            self.is_cut_one_way,
            killed_workers | self.marked_workers,
            self.full_disk_nodes,
            self.throttled_nodes | self.slow_disk_nodes,
            self.replaced_workers,
        )

    def build_command(self, host: str, *arguments: object) -> list[str]:
        prefix = self._namespaces.get_command_prefix(host) if self._namespaces else []
        return [*prefix, str(self._binary), *map(str, arguments)]

    def build_http_command(self, node: str, endpoint: str, secret: str | None) -> list[str]:
        """Returns a curl command for `endpoint`, as in `GET /v1/status`. Without `secret`, it has the admin token."""
        credentials, (method, path) = self.config_path.parent / "credentials", endpoint.split()
        secret = secret or (credentials / "admin.token").read_text().strip()
        nodes = tomllib.loads(self.config_path.read_text())["nodes"]
        address = next(entry["api_address"] for entry in nodes if entry["id"] == node)
        prefix, scheme = (self._namespaces.get_command_prefix("hub"), "https") if self._namespaces else ([], "http")
        options = ["--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--request", method]
        options += ["--cacert", str(credentials / "ca.pem"), "--oauth2-bearer", secret]
        return [*prefix, "curl", *options, f"{scheme}://{address}{path}"]

    def restore_backup(self, path: Path, controller: str, directory: Path | None = None) -> Json:
        """Restores the backup `path` into `directory`, by default that of the stopped `controller`."""
        arguments = [path, "--config", self.config_path, "--id", controller, "--json"]
        arguments += ["--data-dir", directory or self._get_data_directory(controller)]
        command = self.build_command("hub", "cluster", "restore", *arguments)
        return dict(json.loads(subprocess.run(command, capture_output=True, start_new_session=True).stdout))

    def enable_fsync_delays(self) -> None:
        """Lets `delay_fsync` act on the nodes that start afterwards."""
        library = self.directory / "slow_fsync.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, SLOW_FSYNC_SOURCE], check=True)
        self._environment["LD_PRELOAD"] = str(library)

    def start_cluster(self, worker_count: int, settings: Iterable[str] = ()) -> None:
        (self.directory / "logs").mkdir()
        if self._namespaces:
            self._namespaces.create_hub()
        self.workers = [f"worker-{index + 1}" for index in range(worker_count)]
        controllers, workers = (",".join(map(self._add_host, nodes)) for nodes in (CONTROLLERS, self.workers))
        self._write_config("init", "--controllers", controllers, "--workers", workers)
        # Nodes with distinct addresses would each assume that they have all the cores.
        thread_count = max(1, 2 * len(os.sched_getaffinity(0)) // worker_count)
        config = self.config_path.read_text()
        for setting in (f"thread_count = {thread_count}", *settings):
            config = re.sub(rf"(?m)^{setting.partition('=')[0].strip()} = .*\n", "", config)
            config = config.replace("[settings]\n", f"[settings]\n{setting}\n")
        self.config_path.write_text(config)
        self.repair_faults()

    def configure_worker(self) -> str:
        """Writes the configuration of a new worker and returns its ID."""
        worker = f"worker-{self._host_count - len(CONTROLLERS) + 1}"
        self._write_config("set-host", worker, self._add_host(worker))
        return worker

    def start_node(self, node: str, max_file_bytes: int | None = None) -> None:
        if self.is_powered_off(node):
            self._get_offline_directory(node).rename(self._get_data_directory(node))
        arguments = ["--config", self.config_path, "--id", node, "--data-dir", self._get_data_directory(node)]
        prefix = ["prlimit", f"--fsize={max_file_bytes}:unlimited"] if max_file_bytes else []
        # For `fill_disk`, the node inherits the ignored SIGXFSZ and logs to a pipe, which has no size limit.
        process = self.processes[node] = subprocess.Popen(
            prefix + self.build_command(node, "node", *arguments),
            env=self._environment | {"FSYNC_DELAY_PATH": str(self._get_fsync_delay_path(node))},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            restore_signals=False,
            start_new_session=True,
        )
        self._nodes_with_failed_write.discard(node)
        self._log_threads[node] = threading.Thread(target=self._copy_log, args=(node, process.stdout))
        self._log_threads[node].start()

    def kill_nodes(self, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self._log_threads[node].join()
            self.processes.pop(node).wait()
            self.paused_nodes.discard(node)

    def power_off_nodes(self, *nodes: str) -> None:
        """Kills `nodes` with their disks offline, so that the leader cannot prove from a lock file that they ended."""
        for node in nodes:
            self.pause_node(node)
        for node in nodes:
            self._get_data_directory(node).rename(self._get_offline_directory(node))
        self.kill_nodes(*nodes)

    def pause_node(self, node: str) -> None:
        self.processes[node].send_signal(signal.SIGSTOP)
        self.paused_nodes.add(node)

    def resume_node(self, node: str) -> None:
        self.processes[node].send_signal(signal.SIGCONT)
        self.paused_nodes.remove(node)

    def back_up_disk(self, node: str) -> None:
        """Takes a crash-consistent copy of the data directory of a running node."""
        backup = self.directory / "backups" / node
        shutil.rmtree(backup, ignore_errors=True)
        self.pause_node(node)
        os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self._get_data_directory(node), backup)
        self.resume_node(node)

    def restore_disk(self, node: str) -> None:
        """Replaces the disk of a node that is powered off with its last backup."""
        self.erase_disk(node)
        shutil.copytree(self.directory / "backups" / node, self._get_offline_directory(node))

    def erase_disk(self, node: str) -> None:
        shutil.rmtree(self._get_offline_directory(node))

    def fill_disk(self, node: str) -> None:
        """Makes every write of `node` to a file fail."""
        self.full_disk_nodes.add(node)
        self._limit_file_size(node, 0)

    def free_disk(self, node: str) -> None:
        """Lets later writes of `node` succeed. It may still exit for an earlier one, until `repair_faults`."""
        self._limit_file_size(node, resource.RLIM_INFINITY)

    def delay_fsync(self, node: str, milliseconds: int) -> None:
        self.slow_disk_nodes.add(node)
        self._get_fsync_delay_path(node).write_bytes(bytes(milliseconds))

    def cut_connections(self, sources: Iterable[str], destinations: list[str], is_one_way: bool = False) -> None:
        assert self._namespaces, "partitions require network namespaces"
        pairs = {(source, destination) for source in sources for destination in destinations}
        symmetric_pairs = pairs | {(destination, source) for source, destination in pairs}
        self._namespaces.drop_packets(sorted(pairs if is_one_way else symmetric_pairs))
        self.cut_pairs |= symmetric_pairs
        self.is_cut_one_way = is_one_way

    def is_powered_off(self, node: str) -> bool:
        return self._get_offline_directory(node).exists()

    def list_exited_nodes(self) -> list[str]:
        """Returns the nodes whose process ended without `kill_nodes`."""
        return [node for node, process in self.processes.items() if process.poll() is not None]

    def repair_faults(self) -> None:
        """Ends every fault, and starts the nodes that were killed or that exited on a full disk."""
        if self._namespaces:
            self._namespaces.restore_packets()
        self.cut_pairs.clear()
        self.marked_workers.clear()
        self.replaced_workers.clear()
        self.is_cut_one_way = False
        for node in sorted(self.paused_nodes):
            self.resume_node(node)
        for node in self.full_disk_nodes.intersection(self.processes):
            if self.processes[node].poll() is None:
                self.free_disk(node)
            elif self.has_exited_after_failed_write(node):
                self.kill_nodes(node)
        self.full_disk_nodes.clear()
        while self.slow_disk_nodes:
            self._get_fsync_delay_path(self.slow_disk_nodes.pop()).unlink()
        for node in self.list_nodes():
            if node not in self.processes:
                self.start_node(node)

    def stop_cluster(self) -> None:
        self.kill_nodes(*self.processes)
        if self._namespaces:
            self._namespaces.delete_namespaces()

    def has_exited_after_failed_write(self, node: str) -> bool:
        """Whether the process of `node`, which must have exited, logged a write beyond its file size limit."""
        self._log_threads[node].join()
        return node in self._nodes_with_failed_write

    def _copy_log(self, node: str, source: IO[bytes]) -> None:
        with source, (self.directory / "logs" / f"{node}.log").open("ab", buffering=0) as log:
            for line in source:
                if (trigger := self.pause_trigger) and trigger in line:
                    self.pause_trigger = None
                    self.pause_node(node)
                self.delayed_fsync_count += b"delaying an fsync" in line
                if FULL_DISK_MESSAGE in line:
                    self._nodes_with_failed_write.add(node)
                log.write(line)

    def _limit_file_size(self, node: str, byte_count: int) -> None:
        resource.prlimit(self.processes[node].pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

    def _get_data_directory(self, node: str) -> Path:
        return self.directory / "nodes" / node

    def _get_fsync_delay_path(self, node: str) -> Path:
        return self.directory / f"{node}.fsync-delay"

    def _get_offline_directory(self, node: str) -> Path:
        return self.directory / "nodes" / f"{node}.offline"

    def _add_host(self, node: str) -> str:
        self._host_count += 1
        if self._namespaces:
            return self._namespaces.add_host(node)
        return f"127.{1 + os.getpid() % 250}.{self._host_count // 250}.{1 + self._host_count % 250}"

    def _write_config(self, *arguments: str) -> None:
        options = ["--data-dir", self.config_path.parent, "--port", self._port]
        command = self.build_command("hub", "cluster", *arguments, *options)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, start_new_session=True)
