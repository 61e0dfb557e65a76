"""`slackwater submit`: sends a script's driver, and has the scheduler adopt it."""

from __future__ import annotations

import argparse
import hashlib
import os
import re
import secrets
import sys
import time
from pathlib import Path
from typing import Any
from urllib.parse import quote

from slackwater.cli.jobs import limit_of, typed, wait
from slackwater.cli.questions import connected, printed_as_json
from slackwater.client import Client, work
from slackwater.client.archives import Archive
from slackwater.client.errors import ClusterError
from slackwater.client.scripts import RUN_SCRIPT, WORKING_FOLDER, Program, ask
from slackwater.client.spans import checked_name, span
from slackwater.config.limits import MAX_FILE_BYTES, MIB, SCRIPT_PLACES
from slackwater.config.settings import SettingError, WorkerSettings
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import sendable
from slackwater.protocol.clients import Options
from slackwater.protocol.environments import COMPARED
from slackwater.protocol.kits import SCRIPT_VARIABLE
from slackwater.protocol.scripts import DRIVER_DEPTH, MOST_ID_CHARS

MOST_RESTARTS = 1_000
SLIVER = 1e-12  # of a place, which fits on any worker that has places
_JOB_NUMBER = re.compile(r"\d+-\d+")


def submit(options: argparse.Namespace) -> int:
    program, placing, id = _program(options), _placing(options), _checked_id(options.id)
    if limit := limit_of(options.limit):  # a short wait must not keep the script from being sent
        options.timeout = max(options.timeout, limit) if options.wait or options.follow else limit
    variables = dict(map(_variable, options.env))
    packages = [*filter(None, [options.working_dir]), *options.package]
    try:
        name = checked_name(options.name or os.path.basename(os.fsdecode(program.path)))
    except ValueError as error:
        raise SettingError(str(error)) from None
    if not 0 <= options.restarts <= MOST_RESTARTS:
        raise SettingError(f"restarts must be from 0 to {MOST_RESTARTS:,}, not {options.restarts}")
    shipped = [Archive(each).digest() for each in packages if id]
    described = ascii((program, sorted(variables.items()), *shipped))
    digest = hashlib.sha256(described.encode()).hexdigest()[:32]
    top, _, within = os.path.dirname(program.path).partition(b"/")
    if os.fsdecode(top) == WORKING_FOLDER:
        variables[SCRIPT_VARIABLE] = quote(program.package + b"/" + within)

    def send(client: Client) -> Any:
        with client.job_environment(variables, packages), span(name):
            [driver] = work.submit_calls(client, RUN_SCRIPT, [("script", (*program,), {})], placing)
        adopt = steps.Adopt(driver.id, secrets.randbits(62), id, digest, options.restarts)
        try:
            return ask(client, adopt)
        except ClusterError:
            if driver.status == "error":
                driver.result()  # which says why it was refused
            raise

    ignored = COMPARED if options.ignore_versions else ()
    with connected(options, environment=options.environment, ignore_versions=ignored) as client:
        answer = (id and ask(client, steps.Find(id, digest))) or send(client)
    options.job = answer["job"]
    if not printed_as_json(options, answer):
        print(options.job, file=sys.stderr if options.follow else sys.stdout)
    sys.stdout.flush()
    return wait(options) if options.wait or options.follow else 0


def _program(options: argparse.Namespace) -> Program:
    """A script in the working folder keeps its place there, and may be named from there."""
    if not (words := options.script[options.script[:1] == ["--"] :]):
        raise SettingError("give a script, as in `slackwater submit night.py`")
    path, folder = Path(words[0]), Path()
    place = Path("script", path.name)
    if options.working_dir is not None:
        folder = Path(os.path.abspath(os.path.expanduser(options.working_dir)))
        if not (options.working_dir and folder.name and folder.is_dir()):
            raise SettingError(f"working_dir must be a folder, not {options.working_dir!r}")
        path = path if os.path.exists(path) else folder / path
        if (whole := Path(os.path.abspath(path))).is_relative_to(folder):
            place = WORKING_FOLDER / whole.relative_to(folder)
    arguments = list(map(os.fsencode, words[1:]))
    return Program(
        os.fsencode(place.as_posix()), _source(path), arguments, os.fsencode(folder.name)
    )


def _variable(given: str) -> tuple[str, str]:
    """A name alone takes its value from here, which keeps a secret off the command line."""
    name, has_value, value = given.partition("=")
    if not (has_value or name in os.environ):
        raise SettingError(f"env must be NAME=VALUE, or a variable that is set here, not {name!r}")
    value = value if has_value else os.environ[name]
    if sendable(name + value) != name + value:
        raise SettingError(f"the variable {name!r} must be UTF-8")
    return name, value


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
    id = typed(given or "")
    if given is not None and (not 0 < len(id) <= MOST_ID_CHARS or _JOB_NUMBER.fullmatch(id)):
        raise SettingError(
            f"id must have 1 to {MOST_ID_CHARS} characters, and not look like a job's number, "
            f"as in night-2027-01-08; not {given!r}"
        )
    return id


def _placing(options: argparse.Namespace) -> Options:
    """A script may wait for one that it submits, so that one must not wait for its place."""
    resources = {SCRIPT_PLACES: SLIVER if os.environ.get("SLACKWATER_JOB") else 1.0}
    resources |= WorkerSettings(resources=options.resources).resource_amounts
    workers = list(map(typed, options.worker))
    turn = -time.time_ns() // 1_000_000  # or else a user's scripts would start in random order
    return Options(turn, workers=workers, depth=DRIVER_DEPTH, resources=resources, once=True)
