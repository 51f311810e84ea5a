"""The repair of a full disk hides no other failure of a node."""

import random
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

from faults.cluster import Cluster
from faults.injectors import COMPACTION_WRITE_COUNT, Injector
from faults.monitor import RunAbortedError


class FullDiskTest(unittest.TestCase):
    def create_cluster(self, script: str) -> Cluster:
        """Returns a cluster whose nodes run the shell commands in `script`."""
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "logs").mkdir()
        (binary := directory / "metaroute").write_text(f"#!/bin/sh\n{script}\n")
        binary.chmod(0o755)
        cluster = Cluster(binary, directory, None)
        self.addCleanup(cluster.stop_cluster)
        return cluster

    def is_restarted_after(self, message: str) -> bool:
        """Repairs a controller with a full disk that printed `message` and exited."""
        cluster = self.create_cluster(f"echo '{message}'; exit 1")
        cluster.start_node("controller-1")
        cluster.full_disk_nodes.add("controller-1")
        (process := cluster.processes["controller-1"]).wait()
        cluster.repair_faults()
        return cluster.processes["controller-1"] is not process

    def run_catch_up(self, message: str) -> None:
        """Injects `full-catch-up` into a controller that prints `message` and exits at its first start only."""
        cluster = self.create_cluster(f'mkdir "$0.started" || exec sleep 60; echo "{message}"; exit 1')
        monitor = mock.Mock(cluster=cluster, sleep=time.sleep)
        injector = Injector(monitor, random.Random(0))

        def list_nodes() -> list[dict[str, object]]:
            return [
                {"pid": process.pid, "state": "up"} for process in cluster.processes.values() if start.call_count > 1
            ]

        monitor.refresh_status = list_nodes
        with (
            mock.patch.multiple(cluster, power_off_nodes=mock.DEFAULT, erase_disk=mock.DEFAULT),
            mock.patch.object(cluster, "start_node", wraps=cluster.start_node) as start,
            mock.patch.object(injector, "_count_confirmed_writes", return_value=COMPACTION_WRITE_COUNT),
            mock.patch.object(injector, "_free_disk"),
        ):
            injector.fill_disk_during_catch_up()
        self.assertEqual(start.call_count, 2)

    def test_exit_for_a_failed_write_is_repaired(self) -> None:
        self.assertTrue(self.is_restarted_after("File too large (os error 27)"))

    def test_other_exit_remains_for_the_monitor_to_report(self) -> None:
        self.assertFalse(self.is_restarted_after("index out of bounds"))

    def test_catch_up_continues_after_a_failed_write(self) -> None:
        self.run_catch_up("File too large (os error 27)")

    def test_other_exit_during_a_catch_up_aborts_the_run(self) -> None:
        with self.assertRaisesRegex(RunAbortedError, "without a failed write"):
            self.run_catch_up("index out of bounds")
