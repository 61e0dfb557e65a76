"""`slackwater jobs`, `logs`, `wait` and `cancel`."""

from __future__ import annotations

import argparse
import codecs
import os
import re
import sys
import threading
import time
from contextlib import suppress

import msgspec

from slackwater.cli import CommandError
from slackwater.cli.questions import connected, printed_as_json
from slackwater.client import Client
from slackwater.client.scripts import ask
from slackwater.config.settings import SettingError
from slackwater.deploy.sources import parse_seconds
from slackwater.observe.text import printable, seconds_text, table_text
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import sendable
from slackwater.protocol.scripts import Excerpt, ScriptView
from slackwater.protocol.views import Report

TIMED_OUT, NO_STATUS, NOT_KNOWN = 124, 125, 126  # what `wait` exits with, but for a script's own
STOPPING_SECONDS = 10.0  # for which `cancel` waits to see a script gone
_CONTROLS = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f]")


def jobs(options: argparse.Namespace) -> None:
    if options.limit < 0:
        raise SettingError(f"limit must be 0 or more, not {options.limit}")
    with connected(options) as client:
        views = _listed(client, options.job)
    if options.job is not None and not views:
        raise CommandError(f"no submitted job is named {options.job!r}")
    views = [each for each in views if options.user in (None, each.user)]
    views = [each for each in views if options.state in (None, each.state)]
    ended = sorted((each for each in views if each.ended), key=lambda each: -(each.ended or 0))
    left_out = {each.job for each in ended[options.limit :]}
    views = [each for each in views if each.job not in left_out]
    if not printed_as_json(options, msgspec.to_builtins(views)):
        headings = "JOB ID NAME USER STATE >EXIT SUBMITTED >TOOK WORKER NOTE"
        print(table_text(headings.split(), map(_row, views)) or "No submitted jobs.")
        if left_out:
            print(f"{len(left_out):,} more have ended; raise --limit to see them.")


def logs(options: argparse.Namespace) -> None:
    with connected(options) as client:
        _copy_output(client, typed(options.job), options.follow, None)


def wait(options: argparse.Namespace) -> int:
    job, limit = typed(options.job), limit_of(options.limit)
    deadline = None if limit is None else time.monotonic() + limit
    if limit is not None:
        options.timeout = min(options.timeout, limit)
    try:
        with connected(options) as client:
            if options.follow:
                _follow_while_read(client, job, deadline)
            view = msgspec.convert(ask(client, steps.Wait(job), _left(deadline)), ScriptView)
    except (CommandError, OSError) as error:
        if deadline is not None and time.monotonic() >= deadline:
            _remark(f"job {job} was not seen to end in {limit:g} s, and has not been cancelled")
            return TIMED_OUT
        _remark(str(error))
        return NOT_KNOWN
    if view.state != "finished":
        _remark(f"job {view.job} ({view.name}) did not succeed: {view.reason}")
    if options.command == "wait":
        printed_as_json(options, msgspec.to_builtins(view))
    return NO_STATUS if view.exit_status is None else view.exit_status


def resume(options: argparse.Namespace) -> None:
    job = None if options.all else typed(options.job)
    with connected(options) as client:
        jobs = client.ask("resume_job", job=job)
    if not printed_as_json(options, {"resumed": job or jobs}):
        print(f"Resumed {printable(job or ', '.join(jobs) or 'nothing')}")


def cancel(options: argparse.Namespace) -> None:
    job = typed(options.job)
    with connected(options) as client:
        if scripts := _listed(client, job):
            if scripts[1:]:
                either = " or ".join(each.job for each in scripts)
                raise CommandError(f"several users have a job with the id {job!r}: give {either}")
            job, state, is_running = scripts[0].job, str(scripts[0].state), not scripts[0].ended
        else:
            view = msgspec.convert(client.ask("report", job=job), Report).job
            state, is_running = view.state, view.state == "running" or bool(view.running_on)
        if not is_running:
            raise CommandError(f"job {job} is not running; its state is {state}")
        client.ask("cancel_job", job=job)
        if scripts:
            with suppress(TimeoutError):  # its worker is out of reach, and has a lease
                ask(client, steps.Wait(job), STOPPING_SECONDS)
    if not printed_as_json(options, {"cancelled": job}):
        print(f"Cancelled {printable(job)}")


def limit_of(text: str | None) -> float | None:
    if text is None:
        return None
    with suppress(ValueError):
        if 0 < (seconds := parse_seconds(text)) < threading.TIMEOUT_MAX:
            return seconds
    raise SettingError(f"timeout must be seconds above 0, or a time such as 2h, not {text!r}")


def _listed(client: Client, job: str | None) -> list[ScriptView]:
    return msgspec.convert(ask(client, steps.List(job and typed(job))), list[ScriptView])


def _row(view: ScriptView) -> list[str]:
    note = view.reason if view.exit_status is None else ""
    notes = note, view.waits_for and f"waits for {view.waits_for}"
    return [
        *(view.job, view.id, view.name, view.user, view.state),
        "" if view.exit_status is None else str(view.exit_status),
        time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(view.submitted)),
        seconds_text(view.seconds) if view.started else "",
        view.worker,
        "; ".join(filter(None, [f"run {view.runs}" if view.runs > 1 else "", *notes])),
    ]


def _follow_while_read(client: Client, job: str, deadline: float | None) -> None:
    """A reader that leaves, as `head` does, must not make a failed job look successful."""
    try:
        _copy_output(client, job, True, deadline)
    except BrokenPipeError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def _copy_output(client: Client, job: str, follows: bool, deadline: float | None) -> None:
    """A file or a pipe gets the very bytes. A terminal gets text that can't drive it."""
    decoder = codecs.getincrementaldecoder("utf-8")("backslashreplace")
    place, end = 0, None
    while end is None or place < end:
        if deadline is not None and time.monotonic() > deadline:
            raise TimeoutError
        step = steps.Read(job, place, follows)
        excerpt = msgspec.convert(ask(client, step, _left(deadline)), Excerpt)
        if excerpt.start > place:
            _remark(f"{excerpt.start - place:,} bytes of output are not kept here")
        place = excerpt.start + len(excerpt.data)
        if excerpt.has_ended or not follows:
            end = excerpt.size if end is None else min(end, excerpt.size)
        if sys.stdout.isatty():
            text = decoder.decode(excerpt.data, final=place == end)
            sys.stdout.write(_CONTROLS.sub(lambda found: printable(found[0]), text))
        else:
            sys.stdout.buffer.write(excerpt.data)
        sys.stdout.flush()


def _left(deadline: float | None) -> float | None:
    return None if deadline is None else max(deadline - time.monotonic(), 1.0)


def typed(word: str) -> str:
    return sendable(word.strip())


def _remark(text: str) -> None:
    print(f"slackwater: {printable(text)}", file=sys.stderr, flush=True)
