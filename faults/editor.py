"""An engineer with a token and a pulled directory, who edits the policy and the inventory."""

import random
from pathlib import Path

from faults.client import DEFAULT_TIMEOUT_SECONDS, TIMEOUTS_SECONDS, Client
from faults.contents import Content
from faults.history import Json, Operation
from faults.policies import UNSAFE_POLICY

INITIAL_CONTENT: Content = {"policy": {"variant": 0, "shared": 0}, "inventory": {"variant": 0}}
# The share of edits that also set a value that every editor sets.
SHARED_EDIT_PROBABILITY = 0.2


def write_content(client: Client, directory: Path, content: Content) -> None:
    if "policy" in content:
        (directory / "policy.mr").write_text(client.policies.format_policy(content["policy"]))
    if "inventory" in content:
        client.network.write_inventory(directory / "network", content["inventory"])


def pull_version(client: Client, directory: Path, version: int | None = None) -> Operation:
    def read_content() -> Json:
        policy = client.policies.parse_policy((directory / "policy.mr").read_text())
        return {"content": {"policy": policy, "inventory": client.network.read_inventory(directory / "network")}}

    request, arguments = ({"version": version}, ["--version", version]) if version else ({}, [])
    return client.run_command("pull", request, "--out", directory, *arguments, read_output=read_content)[0]


def format_change_flags(serial: int) -> list[object]:
    return ["--allow-loss", "--request-id", f"change-{serial}", "--message", serial]


def deploy_first_version(client: Client) -> Operation:
    (directory := client.cluster.directory / "clients" / "first").mkdir(parents=True)
    write_content(client, directory, INITIAL_CONTENT)
    arguments = [directory / "policy.mr", "--network", directory / "network", *format_change_flags(0)]
    return client.run_command("rollout", {"serial": 0, "is_safe": True, "submitted": INITIAL_CONTENT}, *arguments)[0]


class Editor:
    """Learns the outcome of each change before it makes the next, so it always knows its base."""

    def __init__(self, client: Client, name: str) -> None:
        self._client, self._name = client, name
        self._directory = client.cluster.directory / "clients" / name
        token_path = self._directory.with_suffix(".token")
        token_path.write_text(client.run_command("token create", {"token": name}, name, "--right=deploy")[1]["token"])
        self._token_flag = f"--token-file={token_path}"
        self._pulls: list[Json] = []
        self._base: Content = {}
        self.pull_newest()

    def pull_newest(self) -> None:
        pull = self._client.repeat_until_decided(lambda: pull_version(self._client, self._directory))
        if pull.exit_status == 0:
            self._pulls.append(pull.reply)
            self._base = pull.reply["content"]

    def add_declaration(self, generator: random.Random) -> None:
        serial = next(self._client.serials)
        shared = {"shared": serial} if generator.random() < SHARED_EDIT_PROBABILITY else {}
        self._submit_edit({"policy": {str(serial): serial, **shared}}, generator)

    def edit_inventory(self, generator: random.Random) -> None:
        """Sets a cell of one of a few routers, and may also change delays or add a declaration."""
        serial = next(self._client.serials)
        edit = {"inventory": {generator.choice(self._client.network.sample_routers): serial}}
        if generator.random() < 0.5:
            edit["inventory"]["variant"] = 1 - self._base["inventory"]["variant"]
        if generator.random() < 0.3:
            edit["policy"] = {str(serial): serial}
        self._submit_edit(edit, generator)

    def switch_policy(self, generator: random.Random) -> None:
        """Only one editor may call this or `roll_back`, because a merge of two variants is no variant."""
        variant_count = len(self._client.policies.variants)
        variant = (self._base["policy"]["variant"] + generator.randrange(1, variant_count)) % variant_count
        self._submit_edit({"policy": {"variant": variant}}, generator)

    def roll_back(self, generator: random.Random) -> None:
        target = generator.choice(self._pulls[-2:])
        flags = ["--inventory"] if generator.random() < 0.5 else []
        submitted = target["content"] if flags else {"policy": target["content"]["policy"]}
        request = {"submitted": submitted}
        self._deploy_change("rollback", request, [target["version"], *flags], generator)
        self.pull_newest()

    def submit_copy(self, generator: random.Random) -> None:
        """Submits an unedited or unsafe policy with no base. It must not replace another author's version."""
        self.pull_newest()
        path, version = self._directory.with_suffix(".copy") / "policy.mr", self._pulls[-1]["version"]
        path.parent.mkdir(exist_ok=True)
        submitted = {"policy": self._base["policy"]}
        choices: list[tuple[Json, list[object]]] = [
            ({"submitted": submitted, "is_unedited_copy": True}, []),
            ({"submitted": submitted, "expect_version": version}, ["--expect-version", version]),
            ({"submitted": {}, "is_safe": False}, []),
        ]
        request, flags = generator.choice(choices)
        path.write_text(
            self._client.policies.format_policy(submitted["policy"]) if request["submitted"] else UNSAFE_POLICY
        )
        self._deploy_change("rollout", request, [path, *flags], generator)

    def deploy_declaration(self) -> Operation:
        """Deploys an edit that cannot conflict, with the default timeout."""
        serial = next(self._client.serials)
        return self._submit_edit({"policy": {str(serial): serial}}, None)

    def _submit_edit(self, edit: Content, generator: random.Random | None) -> Operation:
        base = {part: self._base[part] for part in edit}
        submitted = {part: base[part] | values for part, values in edit.items()}
        write_content(self._client, self._directory, submitted)
        request = {"base": base, "submitted": submitted}
        policy, network = self._directory / "policy.mr", self._directory / "network"
        arguments: list[object] = (
            [policy, "--network", network] if len(edit) == 2 else [policy if "policy" in edit else network]
        )
        if generator and self._base == self._pulls[-1]["content"] and generator.random() < 0.5:
            arguments += ["--base-version", self._pulls[-1]["version"]]
        if generator and generator.random() < 0.2:
            self._client.run_command(
                "verify" if "policy" in edit else "network update --dry-run",
                {**request, "serial": next(self._client.serials), "is_safe": True},
                *[*arguments, "--allow-loss", self._token_flag],
                recorded_command="verify",
            )
        change = self._deploy_change("rollout" if "policy" in edit else "network update", request, arguments, generator)
        if is_committed := change.reply.get("state") in ("committed", "deployed"):
            self._base = self._base | submitted
        else:
            write_content(self._client, self._directory, base)
        if not is_committed or (generator and generator.random() < 0.3):
            self.pull_newest()
        return change

    def _deploy_change(
        self, command: str, request: Json, arguments: list[object], generator: random.Random | None
    ) -> Operation:
        serial = next(self._client.serials)
        request = {"serial": serial, "author": self._name, "is_safe": True, **request}
        # The checks expect one version for each committed change.
        arguments = [*arguments, *format_change_flags(serial), "--allow-empty", self._token_flag]
        timeout = generator.choice(TIMEOUTS_SECONDS) if generator else DEFAULT_TIMEOUT_SECONDS

        def send_change() -> Operation:
            return self._client.run_command(command, request, *arguments, timeout=timeout)[0]

        change = self._client.repeat_until_decided(send_change)
        if generator and generator.random() < 0.3:
            send_change()
        return change
