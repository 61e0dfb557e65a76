"""What is said of plugins, and how they are named.

A plugin is an uploaded file. A user's own is stored as `OWNER/FILE`, and everyone's as `FILE`.
"""

from __future__ import annotations

import re

from slackwater.config.limits import MIB
from slackwater.protocol.base import Message


class Applied(Message):
    """From a process that has set plugins up or torn them down. Each is named by its source."""

    owes: list[str]  # those that it has yet to tear down
    failed: dict[str, str] = {}  # teardowns that have raised, and what
    taken: list[str] = []  # set-ups that can't be repeated: their file, folder or port is taken
    gathering: list[str] = []  # those that a task has been seen to add to


class PluginState(Message):
    """From a worker, whenever it changes and whenever the worker connects."""

    name: str  # as stored
    version: int
    size: int = 0  # the memory that one set-up holds
    is_repeated: bool = False  # by each task process
    is_owed: bool = False  # processes that run tasks have a teardown to run
    has_rows: bool = False  # and a task has been seen to add to what that names
    loss: str = ""  # why one did not


class LastWords(Message):
    """The teardowns that a worker has lost as it exited, on a link of their own.

    It first sends those that are at stake, which stand if it is killed before it sends the truth.
    """

    worker: str
    process: int
    states: list[PluginState]


def plugin_file(name: str, owner: str = "") -> str:
    """Its name as an upload. With no `name`, that of a mark which ends a user's set-up."""
    return f"{owner}/" * bool(owner) + name.replace("%", "%25").replace("/", "%2F") + PLUGIN_SUFFIX


def for_environment(file: str, number: int) -> str:
    """Its stored name, if a plugin of another environment has the plain one."""
    return f"{file.removesuffix(PLUGIN_SUFFIX)}%@{number}{PLUGIN_SUFFIX}"


def for_any_environment(stored_name: str) -> str:
    return re.sub(r"%@-?\d+(?=[^/]*$)", "", stored_name)


def plugin_name(source: str) -> str:
    """Of a stored name, a path to a plugin's file, or a preload."""
    if not source.endswith(PLUGIN_SUFFIX):
        return source
    stem = for_any_environment(source).rpartition("/")[2].removesuffix(PLUGIN_SUFFIX)
    return stem.replace("%2F", "/").replace("%25", "%")


def owner_of(stored_name: str) -> str:
    """Empty if it is everyone's."""
    return stored_name.rpartition("/")[0]


PLUGIN_SUFFIX = ".slackwater-plugin"  # an uploaded file that is a pickled plugin, or empty
LARGE_SET_UP = 100 * MIB  # one that holds more, besides its imports, is not lightly repeated
