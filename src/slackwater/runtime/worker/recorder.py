"""Keeps a worker's recent log and profile in bounded memory, and answers probes."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import time
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import Output
from slackwater.protocol.observing import (
    STACK_WANTED,
    STACKS_FILE,
    STACKS_SIGNAL,
    Probe,
    Probed,
    Sampled,
)
from slackwater.protocol.slots import Raised
from slackwater.runtime.serving import Errands
from slackwater.runtime.worker.sightings import Running
from slackwater.system.installed import packages_digest
from slackwater.system.versions import package_folders, packages_in

LOG_BYTES = 128 * KIB
LONGEST_LINE = 8 * KIB
PROFILE_SHARE = 1_024  # the profile takes this fraction of the cap, up to MOST_PROFILE_BYTES
MOST_PROFILE_BYTES = 4 * MIB
ENTRY_BYTES = 200  # of bookkeeping, for a line or a stack
MERGED_SECONDS = 0.25  # samples of one stack that are this close are kept as one
LOOK_SECONDS = 0.05  # between looks at whether the processes have written their stacks
LOOKS_BEFORE_SIGNAL = 16  # the time of three samples
_LEVELS = {"stdout": logging.INFO, "stderr": logging.WARNING, "warning": logging.WARNING}

Entry = tuple[float, int, str]


class Recorder(logging.Handler):
    def __init__(self, cap: int, running: Callable[[], list[Running]]) -> None:
        super().__init__(logging.INFO)
        self._running = running
        self._errands = Errands()
        self._dumping = asyncio.Lock()
        self._log: deque[Entry] = deque()
        self._log_bytes = self._profile_bytes = 0
        self._most_profile_bytes = min(cap // PROFILE_SHARE, MOST_PROFILE_BYTES)
        # By group and stack, least recently seen first: a time, its seconds, a time, ...
        self._profile: dict[tuple[int, str], array[float]] = {}
        logging.getLogger("slackwater").addHandler(self)
        self.note(logging.INFO, f"the worker started as process {os.getpid()}")

    def emit(self, record: logging.LogRecord) -> None:
        self.note(record.levelno, self.format(record))

    def heard(self, message: object) -> bool:
        """Takes what a task process said. True if it is meant for nobody else."""
        match message:
            case Sampled(seconds):
                for stack, each in seconds.items():
                    self._sampled(message.group, stack, each)
                return True
            case Output(stream="log" | "worker-log" as stream):
                record = msgspec.json.decode(message.text)
                text = "\n".join(filter(None, [record["msg"], record["exc_text"]]))
                self.note(record["levelno"], f"{record['name']}: {text}")
                return stream == "worker-log"
            case Output():
                self.note(_LEVELS[message.stream], message.text.rstrip("\n"))
            case Raised(failure):
                self.note(
                    logging.ERROR, f"{failure.task} failed: {failure.traceback or failure.text}"
                )
        return False

    def probe(self, probe: Probe, reply: Callable[[Probed], None]) -> None:
        self._errands.start(self._answer(probe, reply))

    async def _answer(self, probe: Probe, reply: Callable[[Probed], None]) -> None:
        entries: Iterable[Entry]
        if probe.what == "stacks":
            async with self._dumping:
                entries = await self._stacks()
        elif probe.what == "profile":
            entries = sorted(self._profiled(probe), reverse=True)
        elif probe.what == "packages":
            entries = [(0.0, await asyncio.to_thread(_packages), "")]
        else:
            with self.lock or contextlib.nullcontext():
                entries = list(reversed(self._log))
        reply(Probed(probe.number, list(_within(probe.most_bytes, entries))))

    def note(self, level: int, text: str) -> None:
        text = text[:LONGEST_LINE].encode(errors="backslashreplace").decode()
        with self.lock or contextlib.nullcontext():  # the worker's threads log too
            self._log.append((time.time(), level, text))
            self._log_bytes += len(text) + ENTRY_BYTES
            while self._log_bytes > LOG_BYTES:
                self._log_bytes -= len(self._log.popleft()[2]) + ENTRY_BYTES

    def _sampled(self, group: int, stack: str, seconds: float) -> None:
        now, samples = time.monotonic(), self._profile.pop((group, stack), array("d"))
        self._profile_bytes -= _size(stack, samples) if samples else 0
        if samples and now - samples[-2] < MERGED_SECONDS:
            samples[-1] += seconds
        else:
            samples.extend((now, seconds))
        if len(samples) * samples.itemsize > self._most_profile_bytes // 32:
            samples = _coarser(samples)
        self._profile[group, stack] = samples
        self._profile_bytes += _size(stack, samples)
        while self._profile_bytes > self._most_profile_bytes:
            oldest = next(iter(self._profile))
            self._profile_bytes -= _size(oldest[1], self._profile.pop(oldest))

    def _profiled(self, probe: Probe) -> Iterator[Entry]:
        now, groups = time.monotonic(), None if probe.groups is None else set(probe.groups)
        start, stop = probe.seconds_ago or (float("inf"), 0.0)
        for (group, stack), samples in self._profile.items():
            if groups is None or group in groups:
                pairs = zip(samples[::2], samples[1::2], strict=True)
                if seconds := sum(each for at, each in pairs if stop <= now - at <= start):
                    yield seconds, group, stack

    def _tasks(self) -> set[tuple[int, int]]:
        return {(each.key, each.pid) for each in self._running()}

    async def _stacks(self) -> list[Entry]:
        """Only a process whose sampler is silent is signalled, as its task must be deep in C.

        A signal that comes in the middle of a Python call can crash the interpreter.
        """
        unanswered = {task: path for task in self._tasks() if (path := _stacks_file(task[1]))}
        for path in unanswered.values():
            with contextlib.suppress(OSError):
                path.write_bytes(STACK_WANTED)
        answers: list[Entry] = []
        for look in range(2 * LOOKS_BEFORE_SIGNAL):
            if not unanswered:
                break
            await asyncio.sleep(LOOK_SECONDS)
            running = self._tasks()
            for (key, pid), path in list(unanswered.items()):
                if (key, pid) not in running:
                    del unanswered[key, pid]
                elif text := _read(path).strip():
                    if look > LOOKS_BEFORE_SIGNAL and "slackwater/task/slot.py" not in text:
                        continue  # the task's thread comes last, and is not written yet
                    del unanswered[key, pid]
                    answers.append((0.0, key, text))
                elif look == LOOKS_BEFORE_SIGNAL:
                    with contextlib.suppress(OSError):
                        os.kill(pid, STACKS_SIGNAL)
        return answers + [(0.0, key, _read(path)) for (key, _), path in unanswered.items()]


def _size(stack: str, samples: array[float]) -> int:
    return ENTRY_BYTES + len(stack) + len(samples) * samples.itemsize


def _coarser(samples: array[float]) -> array[float]:
    """Merges the older half of the samples in pairs."""
    older, merged = len(samples) // 8 * 4, array("d")
    for at in range(0, older, 4):
        merged.extend((samples[at], samples[at + 1] + samples[at + 3]))
    return merged + samples[older:]


def _packages() -> int:
    return packages_digest(packages_in(package_folders()))


def _within(most_bytes: int, entries: Iterable[Entry]) -> Iterator[Entry]:
    for number, tag, text in entries:
        yield number, tag, text[:most_bytes]
        if (most_bytes := most_bytes - len(text)) <= 0:
            return


def _stacks_file(pid: int) -> Path | None:
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):  # it has just been closed
                if STACKS_FILE in os.readlink(path):
                    return path
    return None


def _read(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text(errors="replace")
    return ""
