"""Runs `slackwater` commands as child processes, restarts those that die, and cleans up."""

from __future__ import annotations

import contextlib
import json
import logging
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from slackwater.config.settings import SettingError
from slackwater.deploy import janitor
from slackwater.deploy.outcome import RESULTS_LEFT, Outcome
from slackwater.deploy.scratch import scratch_folder
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.protocol.tokens import is_operators, workers_token
from slackwater.runtime import StartError

log = logging.getLogger(__name__)

FIRST_BACKOFF_SECONDS = 0.5
LONGEST_BACKOFF_SECONDS = 30.0
SETTLED_SECONDS = 30.0  # a process that lived this long had started well
POLL_SECONDS = 0.1
LONGEST_TOKEN = 128 * 1024  # as for any environment variable

# The child tells the janitor of itself, so that there is no instant when it is unknown.
_ANNOUNCE_THEN_RUN = ["/bin/sh", "-c", 'echo "+$$" >&0; exec "$@" </dev/null', "slackwater"]

T = TypeVar("T")
Process = subprocess.Popen[bytes]


@dataclass
class Child:
    name: str
    arguments: list[str]
    environment: Mapping[str, str]
    outcome_file: Path
    restart: bool
    process: Process | None = None  # None while it waits to be started again
    started_at: float = 0.0
    starts: int = 0
    due_at: float = 0.0
    backoff: float = FIRST_BACKOFF_SECONDS


class Supervisor:
    """Each child leads its own process group. One that exits in good order stays stopped."""

    def __init__(self, parent_folder: str = "") -> None:
        self._children: dict[str, Child] = {}
        self._failure = ""
        self.last_outcomes: dict[str, Outcome] = {}  # by name, of those that `close` has ended
        self.any_left_results = False
        self._lock = threading.RLock()
        self._closed = threading.Event()
        self._owner = os.getpid()
        self._added = 0
        self._clusters_token = self._workers_token = ""  # the newest that children have reported
        self._followers: list[Callable[[str], None]] = []
        with contextlib.ExitStack() as stack:
            self._janitor = stack.enter_context(
                subprocess.Popen(
                    [sys.executable, "-I", "-S", janitor.__file__, str(self._owner)],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.DEVNULL,
                    bufsize=0,
                    start_new_session=True,
                )
            )
            stack.push(self._dismiss_janitor)
            self.folder = stack.enter_context(scratch_folder(parent_folder))
            self._tell_janitor(json.dumps([str(self.folder), None]))
            pair = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            self._reports, self._reporting = map(stack.enter_context, pair)
            self._cleanup = stack.pop_all()
        threading.Thread(target=self._watch, name="slackwater-supervisor", daemon=True).start()

    def start(
        self, name: str, arguments: list[str], environment: Mapping[str, str], restart: bool = True
    ) -> Child:
        with self._lock:
            if self._closed.is_set():
                raise RuntimeError("the cluster is closed")
            self._added += 1
            outcome_file = self.folder / f"outcome-{self._added}"
            child = Child(name, arguments, environment, outcome_file, restart)
            self._spawn(child)
            self._children[name] = child
            return child

    def processes(self) -> dict[str, Process]:
        with self._lock:
            return {name: each.process for name, each in self._children.items() if each.process}

    def names(self) -> list[str]:
        """The children that are running, or will be started again."""
        with self._lock:
            return list(self._children)

    def is_failing(self, name: str) -> bool:
        """Whether a child has stopped for good, or keeps dying young."""
        child = self._children.get(name)
        return child is None or child.backoff > 4 * FIRST_BACKOFF_SECONDS

    def clusters_token(self) -> str:
        """The newest, once a scheduler among the children has started."""
        with self._lock:
            self._read_tokens()
            return self._clusters_token

    def follow_token(self, publish: Callable[[str], None], first: str) -> None:
        """Calls it now, and with each token that the cluster changes to."""
        with self._lock:
            publish(self.clusters_token() or first)
            self._followers.append(publish)

    def check(self) -> None:
        """Raises StartError, once, if a child was refused when it first started."""
        with self._lock:
            failure, self._failure = self._failure, ""
        if failure:
            raise StartError(failure)

    def reap_orphans(self) -> None:
        """For a program that starts nothing else. A container's first is given every orphan."""
        with self._lock, contextlib.suppress(ChildProcessError):
            own = {each.pid: each for each in (self._janitor, *self.processes().values())}
            while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                if process := own.pop(ended.si_pid, None):
                    process.poll()
                else:
                    os.waitpid(ended.si_pid, 0)

    def drain(self, names: list[str], how: int = signal.SIGTERM) -> None:
        """Asks these children to stop in their own time, and for good."""
        with self._lock:
            for child in filter(None, map(self._children.get, names)):
                child.restart = False
                if child.process:
                    child.process.send_signal(how)
                else:
                    del self._children[child.name]

    def keep(self, resource: contextlib.AbstractContextManager[T]) -> T:
        """Enters it, until the children have ended."""
        return self._cleanup.enter_context(resource)

    def remove_afterwards(self, path: Path, if_holds: str) -> None:
        self._tell_janitor(json.dumps([str(path), if_holds]))
        self._cleanup.callback(janitor.remove, str(path), if_holds)

    def clear_store_afterwards(self, state_dir: str, environment: Mapping[str, str]) -> None:
        """For a temporary state folder. No child may have started, as they share this pipe."""
        command = [
            sys.executable,
            "-P",
            "-m",
            "slackwater.runtime.scheduler.store_clearing",
            state_dir,
        ]
        self._tell_janitor(json.dumps({"args": command, "env": dict(environment)}))
        self._cleanup.callback(subprocess.run, command, env=environment)

    def close(self) -> None:
        if os.getpid() != self._owner:  # a fork inherits exit handlers, but not the cluster
            return
        with self._lock:
            self._closed.set()
            by_pid = {process.pid: process for process in self.processes().values()}
            janitor.end_groups(by_pid, lambda pid: by_pid[pid].poll() is not None)
            for process in by_pid.values():
                process.wait()
            self.last_outcomes = {
                n: Outcome.read(it.outcome_file) for n, it in self._children.items()
            }
            self._children.clear()
            self._cleanup.close()

    def _spawn(self, child: Child) -> None:
        child.outcome_file.unlink(missing_ok=True)
        command = [sys.executable, "-P", "-m", "slackwater", *child.arguments]
        environment, descriptors = dict(child.environment), []
        if child.arguments[0] in ("scheduler", "worker"):
            descriptors.append(self._reporting.fileno())
            command.append(f"--token-socket={descriptors[0]}")
        self._read_tokens()
        if child.arguments[0] == "worker" and self._workers_token:
            environment[TOKEN_VARIABLE] = self._workers_token
        elif child.arguments[0] == "scheduler" and environment.get(TOKEN_VARIABLE):
            environment[TOKEN_VARIABLE] = self._clusters_token or environment[TOKEN_VARIABLE]
        child.process = subprocess.Popen(
            [*_ANNOUNCE_THEN_RUN, *command, f"--outcome-file={child.outcome_file}"],
            stdin=self._janitor.stdin,
            env=environment,
            pass_fds=descriptors,
            start_new_session=True,
        )
        child.started_at = time.monotonic()
        child.starts += 1

    def _read_tokens(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while not self._closed.is_set():
                token = os.fsdecode(self._reports.recv(LONGEST_TOKEN))
                self._workers_token = workers_token(token)
                if is_operators(token) and token != self._clusters_token:
                    self._clusters_token = token
                    self._publish(token)

    def _publish(self, token: str) -> None:
        for publish in self._followers:
            try:
                publish(token)
            except (OSError, SettingError) as error:
                log.warning("the cluster's new token was not passed on: %s", error)

    def _tell_janitor(self, line: str) -> None:
        assert self._janitor.stdin
        with contextlib.suppress(BrokenPipeError):
            self._janitor.stdin.write(f"{line}\n".encode())

    def _dismiss_janitor(self, error: type[BaseException] | None, *_: object) -> None:
        if error is not KeyboardInterrupt:  # or a second Ctrl-C has left it work to finish
            self._janitor.kill()

    def _watch(self) -> None:
        while not self._closed.wait(POLL_SECONDS):
            with self._lock:
                self._read_tokens()
                for child in list(self._children.values()):
                    if child.process is None and time.monotonic() >= child.due_at:
                        self._start_again(child)
                    elif child.process and child.process.poll() is not None:
                        self._handle_exit(child, child.process)

    def _start_again(self, child: Child) -> None:
        try:
            self._spawn(child)
        except OSError as error:
            self._back_off(child, f"could not be started ({error})")

    def _handle_exit(self, child: Child, process: Process) -> None:
        janitor.signal_group(process.pid, signal.SIGKILL)
        self._tell_janitor(f"-{process.pid}")
        child.process, status = None, process.returncode
        refusal = Outcome.read(child.outcome_file).error
        settled = time.monotonic() - child.started_at >= SETTLED_SECONDS
        if refusal and child.starts == 1 and not settled:
            self._failure, child.restart = self._failure or refusal, False
        self.any_left_results |= status == RESULTS_LEFT
        if status in (0, RESULTS_LEFT) or not child.restart:
            del self._children[child.name]
            return
        if settled:
            child.backoff = FIRST_BACKOFF_SECONDS
        how = f"was ended by signal {-status}" if status < 0 else f"exited with status {status}"
        self._back_off(child, f"stopped ({refusal})" if refusal else how)

    def _back_off(self, child: Child, what_happened: str) -> None:
        log.warning("%r %s; starting it again in %g s", child.name, what_happened, child.backoff)
        child.due_at = time.monotonic() + child.backoff
        child.backoff = min(2 * child.backoff, LONGEST_BACKOFF_SECONDS)
