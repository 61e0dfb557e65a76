"""How a supervised process tells its supervisor that it is listening, or why it stopped."""

from __future__ import annotations

from pathlib import Path

import msgspec

from slackwater.protocol.plugins import PluginState

RESULTS_LEFT = 3  # the exit status of a worker that was stopped, and could not hand everything over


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
