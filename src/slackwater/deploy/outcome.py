"""How a supervised process tells its supervisor that it is listening, that the token has
changed, or why it stopped."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

import msgspec

from slackwater.protocol.plugins import PluginState

RESULTS_LEFT = 3  # the exit status of a worker that was stopped, and could not hand everything over


def report_token(descriptor: int | None, token: str) -> None:
    """Over a socket that never blocks. Tasks could read a file, or open a pipe through /proc."""
    if descriptor is not None:
        with contextlib.suppress(OSError):  # the supervisor has gone, or is frozen
            os.write(descriptor, os.fsencode(token))


class Outcome(msgspec.Struct):
    port: int = 0
    dashboard_port: int = 0
    error: str = ""
    lost_teardowns: list[PluginState] = []  # as a worker exited

    def write(self, path: Path) -> None:
        path.write_bytes(msgspec.json.encode(self))

    @classmethod
    def read(cls, path: Path) -> Outcome:
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except (FileNotFoundError, msgspec.DecodeError):  # not written yet, or half written
            return cls()
