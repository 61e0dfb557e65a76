"""`slackwater history`: past and running jobs, and each user's slot time."""

from __future__ import annotations

import argparse
import time
from typing import Any

import msgspec

from slackwater.cli import tables
from slackwater.cli.questions import connected, printed_as_json
from slackwater.config.settings import SettingError
from slackwater.observe.dates import period_asked
from slackwater.protocol.history import FoundJobs


def history(options: argparse.Namespace) -> None:
    search = _search(options)
    with connected(options) as client:
        answer = client.ask("history", **search)
    if not printed_as_json(options, answer):
        tables.show_history(msgspec.convert(answer, FoundJobs), search["since"], search["until"])


def _search(options: argparse.Namespace) -> dict[str, Any]:
    start, end, day = map(" ".join, (options.since, options.until, options.date))
    try:
        since, until = period_asked(start, end, day, time.time())
    except ValueError as error:
        raise SettingError(str(error)) from None
    if options.limit < 0:
        raise SettingError(f"limit must be 0 or more, not {options.limit}")
    return {
        "user": _text(options.user),
        "name": _text(options.name),
        "since": since,
        "until": until,
        "state": options.state,
        "limit": min(options.limit, 1 << 31),
    }


def _text(argument: str) -> str:
    """As a job's name is made fit to send, if it is not UTF-8."""
    return argument.encode(errors="backslashreplace").decode()
