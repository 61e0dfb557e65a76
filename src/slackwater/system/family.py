"""What a task's client tells the scheduler of its family."""

from __future__ import annotations

from slackwater.protocol.families import Bequest, Heritage
from slackwater.system.writes import author

__all__ = ["author", "inherit", "news"]


def news() -> Heritage | None:
    return None


def inherit(bequest: Bequest) -> None:
    """A second run inherits nothing."""
