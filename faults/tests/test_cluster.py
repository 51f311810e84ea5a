"""The repair of a full disk hides no other failure of a node."""

import tempfile
import unittest
from pathlib import Path

from faults.cluster import Cluster


class FullDiskTest(unittest.TestCase):
    def is_restarted_after(self, message: str) -> bool:
        """Repairs a controller with a full disk that printed `message` and exited."""
        with tempfile.TemporaryDirectory() as name:
            Path(name, "logs").mkdir()
            (binary := Path(name, "metaroute")).write_text(f"#!/bin/sh\necho '{message}'\nexit 1\n")
            binary.chmod(0o755)
            cluster = Cluster(binary, Path(name), None)
            cluster.start_node("controller-1")
            cluster.full_disk_nodes.add("controller-1")
            (process := cluster.processes["controller-1"]).wait()
            cluster.repair_faults()
            is_restarted = cluster.processes["controller-1"] is not process
            cluster.stop_cluster()
            return is_restarted

    def test_exit_for_a_failed_write_is_repaired(self) -> None:
        self.assertTrue(self.is_restarted_after("File too large (os error 27)"))

    def test_other_exit_remains_for_the_monitor_to_report(self) -> None:
        self.assertFalse(self.is_restarted_after("index out of bounds"))
