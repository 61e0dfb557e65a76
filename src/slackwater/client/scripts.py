"""What a client asks about submitted scripts. On a worker, `driver` runs one."""

from __future__ import annotations

from typing import Any, NamedTuple

import msgspec

from slackwater.client.connection import Connection
from slackwater.client.errors import SessionLost
from slackwater.client.remote import Remote
from slackwater.protocol import recall
from slackwater.protocol import scripts as steps

WORKING_FOLDER = "work"
RUN_SCRIPT = Remote("slackwater.client.driver:run_script")


class Program(NamedTuple):
    """Names and arguments are bytes, as the kernel has them."""

    path: bytes  # within the driver's own folder
    source: bytes
    arguments: list[bytes]
    package: bytes  # the shipped one that is its working folder, if any


def ask(client: Connection, step: steps.Step | recall.Step, timeout: float | None = None) -> Any:
    """Every step may be sent twice, so it outlasts the loss of the client's session."""
    verb = "script" if isinstance(step, steps.Step) else "recall"
    while True:
        session = client.session
        try:
            return session.ask(verb, {"step": step}, timeout)
        except SessionLost:
            if client.link.session is session:
                raise


def running_scripts(client: Connection, timeout: float | None = None) -> list[steps.ScriptView]:
    views = msgspec.convert(ask(client, steps.List(), timeout), list[steps.ScriptView])
    return [each for each in views if each.state == "running"]
