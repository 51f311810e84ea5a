"""Runs commands and HTTP requests, and records each with its reply."""

import itertools
import json
import subprocess
import tempfile
import threading
from collections.abc import Callable

from faults.cluster import Cluster
from faults.history import Json, Operation, Recorder
from faults.network import Network
from faults.policies import Policies
from faults.replies import summarize_reply

DEFAULT_TIMEOUT_SECONDS = 90
# The short timeout expires during a fault, and the long one outlasts it.
TIMEOUTS_SECONDS = (3, 30)
# A command that exceeds its `--timeout` by this much is killed, which the checks report.
TIMEOUT_MARGIN_SECONDS = 150
HTTP_TIMEOUT_SECONDS = 5
RETRY_DELAY_SECONDS = 0.2
TRANSIENT_ERROR_KINDS = ("busy", "unavailable", "timeout")


class ClientClosedError(Exception):
    """The run has ended."""


class Client:
    """Safe to share between threads."""

    def __init__(self, cluster: Cluster, network: Network, policies: Policies, recorder: Recorder) -> None:
        self.cluster = cluster
        self.network = network
        self.policies = policies
        self.recorder = recorder
        self.serials = itertools.count(1)
        self.are_events_suspended = False
        self._processes: dict[subprocess.Popen[str], list[str]] = {}
        self._closed = threading.Event()
        self._lock = threading.Lock()

    def run_command(
        self,
        command: str,
        request: Json,
        *arguments: object,
        timeout: int = DEFAULT_TIMEOUT_SECONDS,
        recorded_command: str | None = None,
        read_output: Callable[[], Json] = dict,
    ) -> tuple[Operation, Json]:
        """Returns the recorded operation and the complete reply. After a success, `read_output` extends the reply."""
        options = ["--cluster", self.cluster.config_path, "--json", "--timeout", timeout]
        if request.get("node"):
            options += ["--node", request["node"]]
        operation = self.recorder.begin_operation(recorded_command or command, {**request, "timeout": timeout})
        command_line = self.cluster.build_command("hub", *command.split(), *arguments, *options)
        exit_status, output, error_output = self._run_process(command_line, timeout + TIMEOUT_MARGIN_SECONDS)
        end = self.recorder.get_time()
        try:
            reply = json.loads(output)
        except json.JSONDecodeError:
            reply = {"error": error_output[-1000:], "invalid_output": output[:1000]}
        self._finish_operation(operation, end, exit_status, reply | read_output() if exit_status == 0 else reply)
        return operation, reply

    def submit_file(
        self, command: str, request: Json, text: str, *arguments: object, timeout: int = DEFAULT_TIMEOUT_SECONDS
    ) -> Operation:
        """Runs `command` with a file that contains `text` as its last argument."""
        with tempfile.TemporaryDirectory(dir=self.cluster.directory) as directory:
            with open(f"{directory}/policy.mr", "w") as file:
                file.write(text)
            return self.run_command(command, request, *arguments, file.name, timeout=timeout)[0]

    def send_http_request(
        self, command: str, request: Json, node: str, endpoint: str, body: Json | None = None, secret: str | None = None
    ) -> Operation:
        """Sends `endpoint`, as in `GET /v1/status`, to `node`. Records the exit status that `command` would have."""
        operation = self.recorder.begin_operation(command, {**request, "server": node, "timeout": HTTP_TIMEOUT_SECONDS})
        command_line = [
            *self.cluster.build_http_command(node, endpoint, secret),
            "--max-time",
            str(HTTP_TIMEOUT_SECONDS),
        ]
        if body is not None:
            command_line += ["--json", "@-"]
        status, output, error_output = self._run_process(command_line, TIMEOUT_MARGIN_SECONDS, json.dumps(body))
        # curl exits with 22 after an HTTP error status, whose body is JSON too.
        reply = (json.loads(output) or {}) if status in (0, 22) else {"kind": "unavailable", "message": error_output}
        if status != 0:
            reply["error"], status = reply.pop("message"), 3 if reply["kind"] in TRANSIENT_ERROR_KINDS else 2
        self._finish_operation(operation, self.recorder.get_time(), status, reply)
        return operation

    def repeat_until_decided(self, send_request: Callable[[], Operation]) -> Operation:
        """Returns the first attempt whose outcome is known."""
        while "error" in (operation := send_request()).reply and operation.exit_status == 3:
            self._closed.wait(RETRY_DELAY_SECONDS)
        return operation

    def signal_command(self, argument: str, signal_number: int) -> None:
        """Signals the commands in progress that have `argument`."""
        with self._lock:
            for process, command_line in self._processes.items():
                if argument in command_line:
                    process.send_signal(signal_number)

    def close(self) -> None:
        """Kills the commands in progress. Their outcomes stay unknown in the history."""
        with self._lock:
            self._closed.set()
            for process in self._processes:
                process.kill()

    def _finish_operation(self, operation: Operation, end: float, exit_status: int, reply: Json) -> None:
        operation.exit_status, operation.reply = exit_status, summarize_reply(reply, self.network, self.policies)
        self.recorder.finish_record(operation, end)

    def _run_process(self, command_line: list[str], timeout: int, input_text: str = "") -> tuple[int, str, str]:
        with self._lock:
            if self._closed.is_set():
                raise ClientClosedError
            pipe = subprocess.PIPE
            process = subprocess.Popen(
                command_line, stdin=pipe, stdout=pipe, stderr=pipe, text=True, start_new_session=True
            )
            self._processes[process] = command_line
        try:
            output, error_output = process.communicate(input_text, timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            output, error_output = process.communicate()
        with self._lock:
            del self._processes[process]
            if self._closed.is_set():
                raise ClientClosedError
        return process.returncode, output, error_output
