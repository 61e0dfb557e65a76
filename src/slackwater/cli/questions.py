"""The commands that ask a running scheduler something."""

from __future__ import annotations

import argparse
import json
import math
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

from slackwater.cli import CommandError, tables
from slackwater.cli.locate import scheduler_address
from slackwater.client import Client
from slackwater.client.errors import ClusterError
from slackwater.observe.text import printable
from slackwater.protocol.views import Explanation, Report, Status
from slackwater.settings import SettingError


def status(options: argparse.Namespace) -> None:
    with _connected(options) as client:
        answer, link = client.ask("status"), client.dashboard_link
    if not _printed_as_json(options, answer):
        tables.show_status(msgspec.convert(answer, Status), link, options.all)


def explain(options: argparse.Namespace) -> None:
    with _connected(options) as client:
        for name in _spellings(options.key):
            if answer := client.ask("explain", name=name):
                break
        else:
            raise CommandError(f"the scheduler knows no task named {options.key!r}")
    if not _printed_as_json(options, answer):
        tables.show_explanations(msgspec.convert(answer, list[Explanation]))


def retire(options: argparse.Namespace) -> None:
    names = [name.strip() for name in options.names]
    with _connected(options) as client:
        known = {each[field] for each in client.ask("workers") for field in ("name", "address")}
        names = [name if name in known else name.removeprefix("tcp://") for name in names]
        if strangers := [name for name in names if name not in known]:
            raise CommandError(f"no worker is named {', '.join(map(repr, strangers))}")
        retired = client.ask("retire", workers=names)
    gone = {worker[field] for worker in retired for field in ("name", "address")}
    if not _printed_as_json(options, retired):
        for worker in retired:
            print(f"Retired {printable(worker['name'])}")
    if kept := [name for name in names if name not in gone]:
        raise CommandError(f"could not retire {', '.join(map(repr, kept))}")


def cancel(options: argparse.Namespace) -> None:
    job = options.job.strip()
    with _connected(options) as client:
        client.ask("cancel_job", job=job)
    if not _printed_as_json(options, {"cancelled": job}):
        print(f"Cancelled {printable(job)}")


def report(options: argparse.Namespace) -> None:
    with _connected(options) as client:
        answer = client.ask("report", job=options.job.strip())
    if not _printed_as_json(options, answer):
        tables.show_report(msgspec.convert(answer, Report))


@contextmanager
def _connected(options: argparse.Namespace) -> Iterator[Client]:
    address = scheduler_address(options.address)
    if not 0 < options.timeout < math.inf:
        raise SettingError(f"timeout must be a number of seconds above 0, not {options.timeout}")
    try:
        with Client(address, timeout=options.timeout, set_as_default=False) as client:
            yield client
    except (ClusterError, ValueError) as error:
        raise CommandError(str(error)) from None


def _printed_as_json(options: argparse.Namespace, answer: Any) -> bool:
    if options.json:
        print(json.dumps(answer, indent=2))
    return bool(options.json)


def _spellings(key: str) -> Iterator[str]:
    """The key as typed, then as Python prints it: `("x",0)` and `(x, 0)` mean `('x', 0)`."""
    yield key
    text = key.strip()
    if text.startswith("(") and text.endswith(")"):
        parts = [part.strip().strip("'\"") for part in text[1:-1].split(",") if part.strip()]
        text = str(tuple(int(part) if part.isdecimal() else part for part in parts))
    else:
        text = text.strip("'\"")
    if text != key:
        yield text
