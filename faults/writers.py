"""The clients that write events, assertions and tokens, by the command line and by the HTTP API."""

import hashlib
import itertools
import random
import secrets

from faults.client import TIMEOUTS_SECONDS, Client
from faults.cluster import CONTROLLERS
from faults.history import Json
from faults.replies import ASSERTION_HOPS_OFFSET

# Replays and probes choose among this many of the newest writes and tokens.
RECENT_COUNT = 10


class Writer:
    """Each method may run on its own thread."""

    def __init__(self, client: Client, assertions: str) -> None:
        self._client = client
        self._assertions = assertions
        self._event_serials = itertools.count(1)
        self._confirmed_requests: list[tuple[str, Json | None]] = []
        self._secrets: list[tuple[str, str]] = []
        self._valid_tokens: list[str] = []

    def inject_events(self, generator: random.Random) -> None:
        if self._client.are_events_suspended:
            return
        request = {"event_serial": next(self._event_serials)}
        events = self._client.network.format_events(request["event_serial"])
        if generator.random() < 0.8:
            self._client.submit_file("inject", request, "\n".join(events), timeout=generator.choice(TIMEOUTS_SECONDS))
        else:
            body = {"events": events, "timeout": min(TIMEOUTS_SECONDS)}
            self._send_write("inject", request, "POST /v1/events", body, generator)

    def write_assertions(self, generator: random.Random) -> None:
        serial, timeout = next(self._client.serials), generator.choice(TIMEOUTS_SECONDS)
        request, text = {"assertion_serial": serial}, f"{self._assertions}\nmax hops {ASSERTION_HOPS_OFFSET + serial}\n"
        if (choice := generator.random()) < 0.2:
            request = {"assertion_serial": 0}
            self._client.run_command("assertions clear", request, timeout=timeout, recorded_command="assertions set")
        elif choice < 0.6:
            self._client.submit_file("assertions set", request, text, timeout=timeout)
        else:
            self._send_write("assertions set", request, "PUT /v1/assertions", {"text": text}, generator)

    def rotate_tokens(self, generator: random.Random) -> None:
        """Creates a token with a new name, or revokes the oldest."""
        if len(self._valid_tokens) > 2:
            name = self._valid_tokens.pop(0)
            if self._client.run_command("token revoke", {"token": name}, name, timeout=3)[0].exit_status != 0:
                self._send_write("token revoke", {"token": name}, f"DELETE /v1/tokens/{name}", None, generator)
            return
        name, secret = f"token-{next(self._client.serials)}", f"mr_{secrets.token_hex(32)}"
        if generator.random() < 0.5:
            secret = self._client.run_command("token create", {"token": name}, name, timeout=30)[1].get("token", "")
        else:
            body = {"name": name, "right": "read", "sha256": hashlib.sha256(secret.encode()).hexdigest()}
            self._send_write("token create", {"token": name}, "POST /v1/tokens", body, generator)
        if secret:
            self._secrets.append((name, secret))
            self._valid_tokens.append(name)

    def probe_token(self, generator: random.Random) -> None:
        """Presents a valid or revoked token to any node."""
        if self._secrets:
            name, secret = generator.choice(self._secrets[-RECENT_COUNT:])
            node = generator.choice(self._client.cluster.list_nodes())
            request = {"token": name, "node": None if node in CONTROLLERS else node}
            self._client.send_http_request("identity", request, node, "GET /v1/identity", secret=secret)

    def replay_write(self, generator: random.Random) -> None:
        """Repeats a confirmed write with its request ID. The checks expect that this has no effect."""
        if self._confirmed_requests:
            endpoint, body = generator.choice(self._confirmed_requests[-RECENT_COUNT:])
            self._client.send_http_request(
                "replay", {"endpoint": endpoint}, generator.choice(CONTROLLERS), endpoint, body
            )

    def _send_write(
        self, command: str, request: Json, endpoint: str, body: Json | None, generator: random.Random
    ) -> None:
        endpoint += f"?request_id=write-{next(self._client.serials)}"
        write = self._client.repeat_until_decided(
            lambda: self._client.send_http_request(command, request, generator.choice(CONTROLLERS), endpoint, body)
        )
        if write.exit_status == 0:
            self._confirmed_requests.append((endpoint, body))
