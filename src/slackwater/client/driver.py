"""The task that runs a submitted script as a program, and reports its output and its end."""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import os
import secrets
import select
import shutil
import signal
import stat
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from slackwater.client.changes import Changes
from slackwater.client.connection import Connection
from slackwater.client.errors import ClusterError, ClusterFull
from slackwater.client.scripts import WORKING_FOLDER, Program, ask
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.observe.text import count_text
from slackwater.protocol import recall
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import ScriptEnded
from slackwater.protocol.scripts import HEAD_BYTES, PIECE_BYTES, TAIL_BYTES
from slackwater.protocol.slots import Access
from slackwater.runtime.measures import command_line, process_tree
from slackwater.runtime.worker.ties import tied
from slackwater.system.kinship import die_with_parent
from slackwater.system.linux import pidfd_open
from slackwater.system.trees import remove_tree
from slackwater.task import worker

PAUSE_SECONDS = 0.1  # between pieces, so that no script's output can fill the scheduler's time
RETRY_SECONDS = 1.0
CHANGES = "changes"  # the log, in its folder


class ScriptFailed(Exception):
    """Makes the driver's job a failed one in the history, the log and the metrics too."""


def run_script(*fields: Any) -> None:
    program = Program(*fields)
    worker.secede()
    # The worker deletes it if this process is killed.
    home = Path(worker.get_worker().local_directory).with_name(steps.folder_of(os.getpid()))
    try:
        _store(program, home)
        _drive(program, home)
    finally:
        remove_tree(home)


def _drive(program: Program, home: Path) -> None:
    assert worker.task is not None
    access, runner = worker.task.ask_for_access(), secrets.randbits(62) + 1
    with Connection(
        access.scheduler, token=access.token, timeout=None, set_as_default=False
    ) as client:
        begin = steps.Begin(access.key, runner, worker.get_worker().name)
        permit = msgspec.convert(_insist(client, begin), steps.Permit)
        backlog = Backlog(permit.start)
        if permit.run > 1:
            backlog.add(f"\nslackwater: run {permit.run} begins, as {permit.lost}\n".encode())
        if permit.undone:
            text = f"slackwater: it starts over, and all its tasks run again, as {permit.undone}\n"
            backlog.add(text.encode())

        def forward() -> None:
            with contextlib.suppress(CancelledError, ClusterError):  # this run is over
                while piece := backlog.take():
                    _insist(client, steps.Write(access.key, runner, *piece))
                    backlog.ended.wait(PAUSE_SECONDS)

        variables, changes = _environment(access, permit), None
        if permit.restarts:
            changes = Changes(home / CHANGES, access.key, runner, permit, partial(_insist, client))
            resumes = changes.is_resuming
            variables[steps.CHANGES_VARIABLE] = str(home / CHANGES)
            variables[steps.REPLAY_VARIABLE] = f"{os.getpid()} {access.key} {permit.run} {+resumes}"
        forwarding = threading.Thread(target=forward, name="slackwater-script", daemon=True)
        forwarding.start()
        rest = None
        try:
            with _working_copy(program, home, backlog) as folder, changes or nullcontext():
                command = [sys.executable, str(home / os.fsdecode(program.path))]
                command += map(os.fsdecode, program.arguments)
                began = time.monotonic()
                code = _run(command, folder, variables, backlog, changes)
                seconds = time.monotonic() - began
                if changes and permit.run > 1:
                    changes.judge_end(code)
            if (rest := backlog.take_rest()) is not None:
                worker.task.leave_with_worker(ScriptEnded(access.key, runner, code, rest, seconds))
            else:
                ctypes.PyDLL(None).slackwater_leave_lease()  # so that it outlasts any outage
        finally:
            backlog.end()
            if rest is None:
                forwarding.join()
        if rest is None:
            _insist(client, steps.Exit(access.key, runner, code, seconds))
    forwarding.join()
    if code:
        raise ScriptFailed(f"the script {steps.exit_words(code)}")


class Backlog:
    """Output that is yet to be sent. It never holds the script up, but drops what the scheduler
    would not keep anyway."""

    def __init__(self, start: int) -> None:
        self.ended = threading.Event()
        self._head, self._tail = bytearray(), bytearray()
        self._size = start  # of all the output so far
        self._taken = start, b""  # the latest piece, which may not have arrived
        self._changed = threading.Condition()

    def add(self, data: bytes) -> None:
        with self._changed:
            room = max(HEAD_BYTES - self._size, 0)
            self._head += data[:room]
            self._tail += data[room:]
            del self._tail[:-TAIL_BYTES]
            self._size += len(data)
            self._changed.notify()

    def end(self) -> None:
        with self._changed:
            self.ended.set()
            self._changed.notify()

    def take(self) -> tuple[int, bytes] | None:
        """Waits for the next piece, and gives it with its place. None after the last."""
        with self._changed:
            self._changed.wait_for(lambda: self._head or self._tail or self.ended.is_set())
            part = self._head or self._tail
            start = (min(self._size, HEAD_BYTES) if self._head else self._size) - len(part)
            data = bytes(part[:PIECE_BYTES])
            del part[:PIECE_BYTES]
            self._taken = start, data
            return self._taken if data else None

    def take_rest(self) -> list[tuple[int, bytes]] | None:
        """Ends it, and gives all that may not have arrived, unless that is too much to keep."""
        with self._changed:
            self.end()
            if len(self._head) + len(self._tail) > PIECE_BYTES:
                return None
            return [self._taken, *iter(self.take, None)]


def _insist(client: Connection, step: steps.Step | recall.Step) -> Any:
    """Waits out a state disk that is full or failing."""
    while True:
        try:
            return ask(client, step)
        except ClusterFull:
            time.sleep(RETRY_SECONDS)


def _environment(access: Access, permit: steps.Permit) -> dict[str, str]:
    address = ",".join(f"tcp://{each}" for each in access.scheduler.split(","))
    return {
        "PYTHONUNBUFFERED": "1",
        "PYTHONIOENCODING": "utf-8:surrogateescape",
        **os.environ,
        "PYTHONPATH": os.pathsep.join(_added_paths()),
        "SLACKWATER_ADDRESS": address,
        "DASK_SCHEDULER_ADDRESS": address,
        TOKEN_VARIABLE: access.token,
        "SLACKWATER_JOB": permit.job,
        "SLACKWATER_JOB_RUN": str(permit.run),
    }


def _added_paths() -> list[str]:
    """Without Python's own, which would hide the modules of any other that the script starts.

    Other users' uploads come after those for a task, and must not now come first.
    """
    code = "import os, sys; sys.stdout.buffer.write(os.fsencode(os.pathsep.join(['', *sys.path])))"
    plain = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    answer = subprocess.check_output([sys.executable, "-Pc", code], env=plain)
    own, paths = os.fsdecode(answer).split(os.pathsep), list(map(os.path.abspath, sys.path))
    files = Path(worker.get_worker().local_directory).parent
    later = itertools.dropwhile(lambda each: each not in own, paths)
    left_out = {*own, *(each for each in later if Path(each).is_relative_to(files))}
    return [each for each in paths if each not in left_out]


def _store(program: Program, home: Path) -> None:
    """Writes the script. A shipped folder is read-only and shared, so it runs in a copy."""
    copy, script = home / WORKING_FOLDER, home / os.fsdecode(program.path)
    here = worker.get_worker()
    remove_tree(home)
    try:
        home.mkdir(parents=True)
        if program.package:
            shipped = Path(here.local_directory, os.fsdecode(program.package))
            shutil.copytree(shipped.resolve(), copy)
            for each in (copy, *copy.rglob("*")):
                each.chmod(each.stat().st_mode | stat.S_IWUSR)
        script.parent.mkdir(parents=True, exist_ok=True)
        script.write_bytes(program.source)
    except OSError as error:
        raise steps.ScriptNotStored(f"the spill disk of {here.name} refused it: {error}") from None


@contextlib.contextmanager
def _working_copy(program: Program, home: Path, backlog: Backlog) -> Iterator[Path | None]:
    copy = home / WORKING_FOLDER
    before = _files_in(copy)
    yield copy if program.package else None
    if written := _files_in(copy) - before:
        what = f"{count_text(len(written), 'file')} that it wrote, such as {min(written)[0]!r}"
        backlog.add(f"slackwater: its working folder is deleted, with {what}\n".encode())
    remove_tree(home)  # before anyone hears of its end


def _files_in(folder: Path) -> set[tuple[str, int]]:
    files = (each for each in folder.rglob("*") if each.suffix != ".pyc" and os.path.isfile(each))
    return {(str(each.relative_to(folder)), each.stat().st_mtime_ns) for each in files}


def _run(
    command: list[str],
    folder: Path | None,
    environment: dict[str, str],
    backlog: Backlog,
    changes: Changes | None,
) -> int:
    """The script's children may keep its pipe open, so its end is watched apart from that."""

    def add(data: bytes) -> None:
        if not (changes and changes.rehearsal):  # whose errors come of what was left out
            backlog.add(data)

    earlier = set(process_tree(os.getpid()))
    with (
        subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            cwd=folder,
            env=environment,
            process_group=0,  # so that it can signal its own group
            preexec_fn=die_with_parent,  # until it is tied
        ) as script,
        tied(-script.pid),
    ):
        assert script.stdout is not None
        pipe, exited, events = script.stdout.fileno(), pidfd_open(script.pid), select.poll()
        try:
            events.register(pipe, select.POLLIN)
            events.register(exited, select.POLLIN)
            if changes:
                events.register(changes.has_verdict, select.POLLIN)
                changes.script_pid = script.pid
                changes.is_started.set()
            while set(dict(events.poll())) == {pipe}:
                if data := os.read(pipe, PIECE_BYTES):
                    add(data)
                else:
                    events.unregister(pipe)
            if not (changes and changes.verdict):
                script.wait()
        finally:
            os.close(exited)
            _end_processes(earlier)
        os.set_blocking(pipe, False)
        with contextlib.suppress(BlockingIOError):
            while data := os.read(pipe, PIECE_BYTES):
                add(data)
    if changes and changes.verdict:
        raise changes.verdict
    return script.returncode


def _end_processes(spared: set[int]) -> None:
    """A task process adopts orphans, so even a daemon is in its tree. The trackers of
    `multiprocessing` end by themselves, once they have removed what the others left."""
    seen, killed = set(spared), []
    while found := set(process_tree(os.getpid())) - seen:
        seen |= found
        for pid in found:
            if b".resource_tracker " not in command_line(pid):
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.kill(pid, signal.SIGSTOP)  # or it would take another's end for its input's
                    killed.append(pid)
    for pid in killed:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    for pid in sorted(killed):
        with contextlib.suppress(ChildProcessError):
            os.waitpid(pid, 0)
