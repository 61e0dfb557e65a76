"""The commands that ask a running scheduler something."""

from __future__ import annotations

import argparse
import json
import math
import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import msgspec

from slackwater.cli import CommandError, tables
from slackwater.cli.locate import scheduler_address
from slackwater.cli.vacancy import why_none_leads
from slackwater.client import Client
from slackwater.client.connection import VersionMismatchWarning
from slackwater.client.errors import ClusterError
from slackwater.client.scripts import running_scripts
from slackwater.config.settings import SettingError
from slackwater.deploy.sources import parse_size
from slackwater.net.tokens import new_ticket
from slackwater.observe.job_report import JobReport
from slackwater.observe.text import printable, size_text
from slackwater.protocol.questions import MOST_QUOTA
from slackwater.protocol.views import Explanation, Status, UserView


def status(options: argparse.Namespace) -> None:
    with connected(options) as client:
        answer, link = client.ask("status"), client.dashboard_link
    if not printed_as_json(options, answer):
        tables.show_status(msgspec.convert(answer, Status), link, options.all)


def explain(options: argparse.Namespace) -> None:
    key = " ".join(options.key)  # a shell splits one that is not quoted
    with connected(options) as client:
        answer = client.ask("explain", name=key)
    if not answer:
        raise CommandError(f"the scheduler knows no task named {key!r}; give its whole key")
    if not printed_as_json(options, answer):
        tables.show_explanations(msgspec.convert(answer, list[Explanation]))


def retire(options: argparse.Namespace) -> None:
    with connected(options) as client:
        if options.gone:
            retired = [{"name": name} for name in client.ask("give_up", workers=options.names)]
        else:
            retired = client.ask("workers", names=[name.strip() for name in options.names])
            for each in running_scripts(client):
                if any(each.worker == worker["name"] for worker in retired):
                    note = f"{each.worker} stays until job {each.job} ({each.name}) has ended"
                    print(f"slackwater: {printable(note)}", file=sys.stderr)
            client.retire_workers([worker["address"] for worker in retired])
    if not printed_as_json(options, retired):
        for worker in retired:
            print(f"Retired {printable(worker['name'])}")


def unclaimed(options: argparse.Namespace) -> None:
    with connected(options) as client:
        sizes = client.ask("delete_unclaimed" if options.delete else "unclaimed")
    if not printed_as_json(options, sizes):
        verb = "has deleted" if options.delete else "keeps"
        lines = [f"{printable(name)} {verb} {size_text(size)}" for name, size in sizes.items()]
        print("\n".join(lines) or "No connected worker keeps any unclaimed results.")


def report(options: argparse.Namespace) -> None:
    with connected(options) as client:
        answer = JobReport(client.ask("report", job=options.job.strip()))
    if not printed_as_json(options, answer):
        print(answer)


def user(options: argparse.Namespace) -> None:
    if options.action == "list":
        with connected(options) as client:
            answer = client.ask("users")
        if not printed_as_json(options, answer):
            tables.show_users(msgspec.convert(answer, list[UserView]))
        return
    if options.action == "trust":
        return _trust_tokens(options)
    name, changes = (options.name or "").strip(), _user_changes(options)
    with connected(options) as client:
        had_token = client.ask("set_user", name=name, **changes)
        token = client.ask("user_token", name=name) if options.action == "add" else None
    if options.action == "revoke" and not had_token:
        raise CommandError(f"no user named {name!r} has a token; see `slackwater user list`")
    if not printed_as_json(options, {"name": name, "token": token}):
        print(token or f"{'Changed' if options.action == 'set' else 'Revoked'} {printable(name)}")


def _trust_tokens(options: argparse.Namespace) -> None:
    if options.name is not None:
        raise SettingError("`user trust` is for all users, so give no name: revoke others first")
    with connected(options) as client:
        names = client.ask("trust_tokens")
    if not printed_as_json(options, names):
        print("\n".join(f"Trusted {printable(name)}" for name in names) or "No token is suspended.")


def _user_changes(options: argparse.Namespace) -> dict[str, Any]:
    if not (options.name or "").strip():
        raise SettingError(f"give a name, as in `slackwater user {options.action} ann`")
    changes = {"ticket": {"add": new_ticket(), "revoke": 0}.get(options.action)}
    for name in ("state_quota", "kept_quota"):
        if (quota := getattr(options, name)) is not None:
            try:
                # In the question 0 stands for `auto`, so a quota of nothing is one byte.
                size = 0 if quota.strip().lower() == "auto" else parse_size(quota) or 1
                if size > MOST_QUOTA:
                    raise OverflowError
                changes[name] = size
            except (ValueError, OverflowError):
                expected = "`auto` or a size such as 10GB, up to 1000PB"
                raise SettingError(f"{name} must be {expected}, not {quota!r}") from None
    for name, least, default in ("min_slots", 0, "none"), ("max_slots", 1, "all"):
        if (text := getattr(options, name)) is not None:
            changes[name] = _slots(name, text, least, default)
    return changes | {"weight": options.weight}


def _slots(name: str, text: str, least: int, default: str) -> int:
    if (text := text.strip().lower()) in (default, "auto"):
        return 0
    if text.isdecimal() and len(text) < 8 and int(text) >= least:
        return int(text)
    raise SettingError(f"{name} must be `{default}` or from {least} to 9999999, not {text!r}")


@contextmanager
def connected(options: argparse.Namespace, **choices: Any) -> Iterator[Client]:
    address = scheduler_address(options.address)
    if not 0 < options.timeout < math.inf:
        raise SettingError(f"timeout must be a number of seconds above 0, not {options.timeout}")
    try:
        with _client(address, options.timeout, choices) as client:
            yield client
    except (ClusterError, ValueError) as error:
        raise CommandError(str(error)) from None


def _client(address: str, timeout: float, choices: dict[str, Any]) -> Client:
    try:
        # No command pickles a user's objects.
        with warnings.catch_warnings(action="ignore", category=VersionMismatchWarning):
            return Client(address, timeout=timeout, set_as_default=False, **choices)
    except OSError:
        if reason := why_none_leads(address):
            raise CommandError(reason) from None
        raise


def printed_as_json(options: argparse.Namespace, answer: Any) -> bool:
    if options.json:
        print(json.dumps(answer, indent=2))
    return bool(options.json)
