"""A token is valid from its creation until its revocation, and never again."""

import math
from collections.abc import Iterator

from faults.expectations import DETECTION_SECONDS
from faults.history import History


def check_tokens(history: History, _oracle: object) -> Iterator[str]:
    """A controller must always be right. A worker has `DETECTION_SECONDS` to learn of a write, without faults."""
    created_at = {write.request["token"]: write.end for write in reversed(history.select_results("token create"))}
    revoked_at = {
        write.request["token"]: write.end
        for write in reversed(history.select_operations("token revoke"))
        if "error" not in write.reply or history.is_repeated_revocation(write)
    }
    valid_until = {write.request["token"]: write.start for write in reversed(history.select_operations("token revoke"))}
    observations = [
        (read, name, name in read.reply["tokens"])
        for read in history.select_results("token list", "backup")
        for name in created_at | revoked_at
    ] + [
        (read, read.request["token"], "error" not in read.reply)
        for read in history.select_operations("identity")
        if "error" not in read.reply or read.reply.get("kind") == "unauthenticated"
    ]
    for read, name, is_accepted in observations:
        known_before = read.start
        if read.request.get("node"):
            if (interval := history.find_converged_interval(read)) is None or interval.faulty_nodes:
                continue
            known_before -= DETECTION_SECONDS
        if is_accepted and revoked_at.get(name, math.inf) < known_before:
            yield f"{read}: token {name} is valid after its revocation"
        is_valid = created_at.get(name, math.inf) < known_before and read.end < valid_until.get(name, math.inf)
        if is_valid and not is_accepted:
            yield f"{read}: token {name} is unknown after its creation"
