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
from slackwater.config.settings import SettingError
from slackwater.observe.text import printable
from slackwater.protocol.views import Explanation, Report, Status


def status(options: argparse.Namespace) -> None:
    with _connected(options) as client:
        answer, link = client.ask("status"), client.dashboard_link
    if not _printed_as_json(options, answer):
        tables.show_status(msgspec.convert(answer, Status), link, options.all)


def explain(options: argparse.Namespace) -> None:
    key = " ".join(options.key)  # a shell splits one that is not quoted
    with _connected(options) as client:
        answer = client.ask("explain", name=key)
    if not answer:
        raise CommandError(f"the scheduler knows no task named {key!r}; give its whole key")
    if not _printed_as_json(options, answer):
        tables.show_explanations(msgspec.convert(answer, list[Explanation]))


def retire(options: argparse.Namespace) -> None:
    with _connected(options) as client:
        retired = client.ask("workers", names=[name.strip() for name in options.names])
        client.retire_workers([worker["address"] for worker in retired])
    if not _printed_as_json(options, retired):
        for worker in retired:
            print(f"Retired {printable(worker['name'])}")


def cancel(options: argparse.Namespace) -> None:
    job = options.job.strip()
    with _connected(options) as client:
        state = msgspec.convert(client.ask("report", job=job), Report).job.state
        if state != "running":
            raise CommandError(f"job {job} is not running; its state is {state}")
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
