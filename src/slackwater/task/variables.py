"""Sets the environment variables of a task's kit, on top of all that set-up has set."""

from __future__ import annotations

import os
import time

from slackwater.protocol.kits import KIT_FILE, KIT_VARIABLE, read_kit


class Variables:
    def __init__(self, folder: str) -> None:
        self._folder = os.path.abspath(folder)
        self._covered: dict[str, str | None] = {}

    def apply(self, code: tuple[str, ...]) -> None:
        if code and code[0].endswith(KIT_FILE):
            with open(path := os.path.join(self._folder, code[0]), "rb") as file:
                variables = read_kit(file.read()).variables | {KIT_VARIABLE: path}
            self._covered = {name: os.environ.get(name) for name in variables}
            _set(dict(variables))

    def lift(self) -> None:
        covered, self._covered = self._covered, {}
        _set(covered)


def _set(variables: dict[str, str | None]) -> None:
    for name, value in variables.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    if "TZ" in variables:
        time.tzset()
