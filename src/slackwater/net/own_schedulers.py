"""How a worker tells the clients in its tasks, and in their programs, where its scheduler is."""

from __future__ import annotations

import contextlib
import json
import os

from slackwater.config.limits import PAGE
from slackwater.config.settings import SettingError
from slackwater.net import scheduler_file
from slackwater.net.addresses import normal_addresses
from slackwater.system.linux import memfd_create

VARIABLE = "_SLACKWATER_SCHEDULERS"


class Signpost:
    """A scheduler file with no token. It is in memory, since the worker's disk may be full."""

    def __init__(self) -> None:
        self._file = memfd_create("slackwater-schedulers")
        self._shown: list[str] = []
        self.variables = {VARIABLE: f"/proc/{os.getpid()}/fd/{self._file}"}

    def show(self, addresses: list[str]) -> None:
        if addresses != self._shown:
            self._shown = addresses
            text = json.dumps({"address": ",".join(addresses), "token": ""})
            os.pwrite(self._file, text.encode().ljust(PAGE), 0)


def signpost_for(address: str) -> str:
    """The file to follow, if this process is a task's and that scheduler is its worker's."""
    if path := os.environ.get(VARIABLE):
        with contextlib.suppress(OSError, SettingError, ValueError):
            known = scheduler_file.read(path, 0)[0].split(",")
            if set(known).intersection(normal_addresses(address).split(",")):
                return path
    return ""
