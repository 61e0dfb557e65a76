"""Ends a supervisor's processes and removes its files if the supervisor dies without doing so.

Runs as a script with only the standard library: `janitor.py SUPERVISOR_PID`. It reads lines:
"+PID" and "-PID" add and remove a process group, and a JSON list holds arguments for `remove`.
A JSON object holds arguments for `subprocess.run`, which comes before any removal.
"""

from __future__ import annotations

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Iterator

PATIENCE_SECONDS = 3.0
TEARING_DOWN = "tearing-down"  # the name that a worker takes while its plugins' teardowns run
TEARDOWN_SECONDS = 130.0  # after which even that is killed; it has its own limits


def signal_group(group: int, number: int) -> bool:
    """Returns whether the group still has a process."""
    try:
        os.killpg(group, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


def end_groups(groups: Collection[int], has_exited: Callable[[int], bool]) -> None:
    """Asks each group's leader to exit at once, then kills whatever remains."""
    for group in groups:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(group, signal.SIGINT)
        signal_group(group, signal.SIGCONT)
    began = time.monotonic()
    for group in groups:
        while not has_exited(group) and time.monotonic() < began + _patience(group):
            time.sleep(0.005)
        signal_group(group, signal.SIGKILL)


def _patience(pid: int) -> float:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/comm") as name:
        if name.read().strip() == TEARING_DOWN:
            return TEARDOWN_SECONDS
    return PATIENCE_SECONDS


def remove(path: str, content: str | None) -> None:
    """Removes a folder, or a file unless someone else has rewritten it."""
    if content is None:
        shutil.rmtree(path, ignore_errors=True)
    else:
        with contextlib.suppress(FileNotFoundError), open(path) as file:
            if file.read() == content:
                os.unlink(path)


def _lines_until_death(supervisor: int) -> Iterator[bytes]:
    pending = b""
    while True:
        if select.select([0], [], [], 0.25)[0]:
            chunk = os.read(0, 1 << 16)
            if not chunk:
                return
            *lines, pending = (pending + chunk).split(b"\n")
            yield from lines
        elif os.getppid() != supervisor:  # a fork of the supervisor can keep the pipe open
            return


def main(supervisor: int) -> None:
    # Slurm and systemd signal every process.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, signal.SIG_IGN)
    groups: set[int] = set()
    paths: list[tuple[str, str | None]] = []
    commands: list[bytes] = []
    for line in _lines_until_death(supervisor):
        if line.startswith(b"+"):
            groups.add(int(line))
        elif line.startswith(b"-"):
            groups.discard(-int(line))
        elif line.startswith(b"{"):
            commands.append(line)
        else:
            paths.append(json.loads(line))
    end_groups(groups, lambda group: not signal_group(group, 0))
    for command in commands:
        with contextlib.suppress(OSError):
            subprocess.run(**json.loads(command))
    for _ in range(2):  # a killed process may finish one last write
        for path, content in paths:
            remove(path, content)
        time.sleep(0.2)


if __name__ == "__main__":
    main(int(sys.argv[1]))
