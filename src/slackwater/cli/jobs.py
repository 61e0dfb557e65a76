"""`slackwater submit`, `jobs`, `logs`, `wait` and `cancel`."""

from __future__ import annotations

import argparse
import codecs
import hashlib
import os
import re
import secrets
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from slackwater.cli import CommandError
from slackwater.cli.questions import connected, printed_as_json
from slackwater.client import Client, work
from slackwater.client.driver import ask, run_script
from slackwater.client.errors import ClusterError
from slackwater.client.spans import checked_name, span
from slackwater.config.limits import MAX_FILE_BYTES, MIB, SCRIPT_PLACES
from slackwater.config.settings import SettingError, WorkerSettings
from slackwater.deploy.sources import parse_seconds
from slackwater.observe.text import printable, seconds_text, table_text
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import sendable
from slackwater.protocol.clients import Options
from slackwater.protocol.scripts import DRIVER_DEPTH, MOST_ID_CHARS, Excerpt, ScriptView
from slackwater.protocol.views import Report

TIMED_OUT, NO_STATUS, NOT_KNOWN = 124, 125, 126  # what `wait` exits with, but for a script's own
STOPPING_SECONDS = 10.0  # for which `cancel` waits to see a script gone
MOST_RESTARTS = 1_000
SLIVER = 1e-12  # of a place, which fits on any worker that has places
_JOB_NUMBER = re.compile(r"\d+-\d+")
_CONTROLS = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f]")


def submit(options: argparse.Namespace) -> int:
    words = options.script[options.script[:1] == ["--"] :]
    if not words:
        raise SettingError("give a script, as in `slackwater submit night.py`")
    path = Path(words[0])
    call = os.fsencode(path.name), _source(path), list(map(os.fsencode, words[1:]))
    placing, id = _placing(options), _checked_id(options.id)
    try:
        name = checked_name(path.name if options.name is None else options.name)
    except ValueError as error:
        raise SettingError(str(error)) from None
    if not 0 <= options.restarts <= MOST_RESTARTS:
        raise SettingError(f"restarts must be from 0 to {MOST_RESTARTS:,}, not {options.restarts}")
    digest = hashlib.sha256(msgspec.msgpack.encode(call)).hexdigest()[:32]
    with connected(options) as client:
        if not (answer := id and ask(client, steps.Find(id, digest))):
            with span(name):
                [driver] = work.submit_calls(client, run_script, [("script", call, {})], placing)
            adopt = steps.Adopt(driver.id, secrets.randbits(62), id, digest, options.restarts)
            try:
                answer = ask(client, adopt)
            except ClusterError:
                if driver.status == "error":
                    driver.result()  # which says why it was refused
                raise
        view = msgspec.convert(answer, ScriptView)
        if not printed_as_json(options, msgspec.to_builtins(view)):
            print(view.job, file=sys.stderr if options.follow else sys.stdout)
        sys.stdout.flush()
    options.job, options.limit = view.job, None
    return wait(options) if options.wait or options.follow else 0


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
        _copy_output(client, _typed(options.job), options.follow, None)


def wait(options: argparse.Namespace) -> int:
    job, limit = _typed(options.job), _limit(options.limit)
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


def cancel(options: argparse.Namespace) -> None:
    job = _typed(options.job)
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


def _source(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            source = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise SettingError(f"can't read the script {str(path)!r}: {error.strerror}") from None
    if len(source) > MAX_FILE_BYTES:
        raise SettingError(f"a script may have at most {MAX_FILE_BYTES // MIB} MiB")
    return source


def _checked_id(given: str | None) -> str:
    id = _typed(given or "")
    if given is not None and (not 0 < len(id) <= MOST_ID_CHARS or _JOB_NUMBER.fullmatch(id)):
        raise SettingError(
            f"id must have 1 to {MOST_ID_CHARS} characters, and not look like a job's number, "
            f"as in night-2027-01-08; not {given!r}"
        )
    return id


def _limit(text: str | None) -> float | None:
    if text is None:
        return None
    with suppress(ValueError):
        if 0 < (seconds := parse_seconds(text)) < threading.TIMEOUT_MAX:
            return seconds
    raise SettingError(f"timeout must be seconds above 0, or a time such as 2h, not {text!r}")


def _placing(options: argparse.Namespace) -> Options:
    """A script may wait for one that it submits, so that one must not wait for its place."""
    resources = {SCRIPT_PLACES: SLIVER if os.environ.get("SLACKWATER_JOB") else 1.0}
    resources |= WorkerSettings(resources=options.resources).resource_amounts
    workers = list(map(_typed, options.worker))
    return Options(workers=workers, depth=DRIVER_DEPTH, resources=resources, once=True)


def _listed(client: Client, job: str | None) -> list[ScriptView]:
    return msgspec.convert(ask(client, steps.List(job and _typed(job))), list[ScriptView])


def _row(view: ScriptView) -> list[str]:
    note = view.reason if view.exit_status is None else ""
    return [
        *(view.job, view.id, view.name, view.user, view.state),
        "" if view.exit_status is None else str(view.exit_status),
        time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(view.submitted)),
        seconds_text(view.seconds) if view.started else "",
        view.worker,
        "; ".join(filter(None, [f"run {view.runs}" if view.runs > 1 else "", note])),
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


def _typed(word: str) -> str:
    return sendable(word.strip())


def _remark(text: str) -> None:
    print(f"slackwater: {printable(text)}", file=sys.stderr, flush=True)
