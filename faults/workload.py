"""The concurrent clients. Each runs on its own thread, and repeatedly sends one of its requests."""

import contextlib
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from faults import readers
from faults.client import Client, ClientClosedError
from faults.editor import Editor
from faults.writers import Writer


@dataclass
class RequestLoop:
    requests: list[Callable[[random.Random], object]]
    max_delay_seconds: float = 1.0
    # The further delay after a request, in multiples of its duration.
    idle_ratio: float = 0.0

    def run_until_stopped(self, seed: str, stop: threading.Event) -> None:
        generator, idle_seconds = random.Random(seed), 0.0
        with contextlib.suppress(ClientClosedError):
            while not stop.wait(idle_seconds + generator.uniform(0, self.max_delay_seconds)):
                start = time.monotonic()
                generator.choice(self.requests)(generator)
                idle_seconds = self.idle_ratio * (time.monotonic() - start)


def create_request_loops(client: Client, assertions: str) -> list[RequestLoop]:
    first, second, third, copier = (Editor(client, f"editor-{index + 1}") for index in range(4))
    writer = Writer(client, assertions)
    return [
        RequestLoop([*[first.switch_policy] * 4, first.roll_back]),
        *(RequestLoop([*[editor.add_declaration] * 2, editor.edit_inventory], 2) for editor in (second, third)),
        RequestLoop([copier.submit_copy], 6),
        RequestLoop([writer.inject_events]),
        RequestLoop([writer.write_assertions], 6, idle_ratio=1),
        RequestLoop([writer.rotate_tokens], 2),
        RequestLoop([writer.replay_write], 2),
        RequestLoop([writer.probe_token]),
        RequestLoop([partial(readers.verify_policy, client)]),
        RequestLoop([partial(readers.verify_harmful_policy, client)], 6, idle_ratio=5),
        *[RequestLoop([partial(readers.read_running_network, client)])] * 2,
        *[RequestLoop([partial(readers.read_worker, client)])] * 2,
        RequestLoop([partial(readers.read_stored_data, client)]),
        RequestLoop([partial(readers.read_diff, client), partial(readers.explain_route, client)], 2),
        RequestLoop([partial(readers.read_backup, client)], 15, idle_ratio=2),
        RequestLoop([partial(readers.sweep_regions, client)], 15, idle_ratio=5),
    ]
