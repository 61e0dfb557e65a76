"""The Slurm jobs that run a cluster's workers."""

from __future__ import annotations

import contextlib
import itertools
import logging
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from math import ceil

from slackwater.deploy.adaptive import Workers, is_idle
from slackwater.deploy.janitor import TEARDOWN_SECONDS
from slackwater.deploy.jobqueue import JobScript
from slackwater.deploy.nodes import EXIT_SECONDS

log = logging.getLogger(__name__)

COMMAND_SECONDS = 120.0
POLL_SECONDS = 10.0  # between calls of `squeue`, which is asked only about jobs with no workers
FIRST_BACKOFF_SECONDS, LONGEST_BACKOFF_SECONDS = 10.0, 600.0


class SlurmError(RuntimeError):
    pass


@dataclass(eq=False)
class Job:
    id: str
    workers: list[str]
    has_joined: bool = False
    is_leaving: bool = False  # its workers are handing over, so it is replaced
    is_dismissed: bool = False


class Jobs:
    """A job counts from `sbatch` until its workers begin to leave, or Slurm has ended it."""

    def __init__(
        self,
        script: JobScript,
        scheduler: str,
        prefix: str,
        environment: Callable[[], Mapping[str, str]],
    ) -> None:
        self._script = script
        self._scheduler = scheduler
        self._environment = environment
        self._names = (f"{prefix}-{number}" for number in itertools.count())
        self._jobs: list[Job] = []
        self._lock = threading.RLock()
        self._owner = os.getpid()
        self._is_closed = False
        self._polled_at = self._barred_until = float("-inf")
        self._backoff = FIRST_BACKOFF_SECONDS

    def staying(self) -> list[Job]:
        return [job for job in self._jobs if not (job.is_leaving or job.is_dismissed)]

    def forgive(self) -> None:
        """Ends the wait that follows a job's failure."""
        self._barred_until = float("-inf")

    def shrink_to(self, count: int, workers: Workers) -> list[str]:
        surplus = self.surplus(count, workers)
        self.dismiss([job for job in surplus if not job.has_joined])
        idle = {each["name"] for each in workers if is_idle(each)}
        busy = {each["name"] for each in workers} - idle
        leaving = (job for job in surplus if busy.isdisjoint(job.workers))
        return [name for job in leaving for name in job.workers if name in idle]

    def grow_to(self, count: int, is_wanted: Callable[[], bool]) -> None:
        while time.monotonic() >= self._barred_until:
            with self._lock:
                has_enough = len(self.staying()) * self._script.processes >= count
                if self._is_closed or has_enough or not is_wanted():
                    return
                self._submit(next(self._names))

    def surplus(self, count: int, workers: Workers, dear: Collection[str] = ()) -> list[Job]:
        """Those that `count` workers do without: the queued, then the idlest and emptiest."""
        by_name = {each["name"]: each for each in workers}

        def worth(job: Job) -> tuple[bool, bool, bool, bool, int]:
            own = [by_name[name] for name in job.workers if name in by_name]
            held = sum(each["in_memory"] + each["on_disk"] for each in own)
            is_dear = any(name in dear for name in job.workers)
            has_actor = any(each["actors"] for each in own)
            return bool(own), has_actor, is_dear, any(each["tasks"] for each in own), held

        return sorted(self.staying(), key=worth, reverse=True)[
            ceil(count / self._script.processes) :
        ]

    def dismiss(self, jobs: list[Job]) -> None:
        """Their workers hand over to those that stay, and wait for no others to join."""
        with self._lock:
            self._signal("USR1", [job for job in jobs if job.has_joined])
            if queued := [job.id for job in jobs if not job.has_joined]:
                self._run(["scancel", "--quiet", *queued])
            for job in jobs:
                job.is_dismissed = True

    def review(self, workers: Workers) -> set[str]:
        states, absent = {each["name"]: each["state"] for each in workers}, []
        with self._lock:
            for job in self._jobs:
                if own := {states[name] for name in job.workers if name in states}:
                    self._backoff = self._backoff if job.has_joined else FIRST_BACKOFF_SECONDS
                    job.has_joined, job.is_leaving = True, own == {"retiring"}
                else:
                    absent.append(job)
            if absent and time.monotonic() >= self._polled_at + POLL_SECONDS:
                self._polled_at = time.monotonic()
                listed = self._listed()
                self._forget([job for job in absent if job.id not in listed])
            return {name for job in self._jobs for name in job.workers}

    @property
    def are_ours_to_end(self) -> bool:
        """Whether there are any. A fork inherits exit handlers, but not the cluster."""
        return bool(self._jobs) and os.getpid() == self._owner

    def close(self, present: Collection[str]) -> None:
        """Waits for the jobs that have had workers. `present` may name some that are new."""
        if os.getpid() != self._owner:
            return
        self._is_closed = True
        with self._lock:
            jobs, self._jobs = self._jobs, []
            try:
                with contextlib.suppress(SlurmError):  # after a plain `scancel`, they await heirs
                    self._signal("INT", running := self._running(jobs))
                    for job in running:
                        job.has_joined |= any(name in present for name in job.workers)
                    ending = [job for job in running if job.has_joined]
                    self._cancel([job for job in jobs if job not in ending])
                    jobs = ending
                    jobs = self._await_ends(jobs)
            finally:
                self._cancel(jobs)

    def _await_ends(self, jobs: list[Job]) -> list[Job]:
        """Returns those that outlast the time for teardowns, which `scancel` would cut short."""
        began = time.monotonic()
        while jobs and (waited := time.monotonic() - began) < TEARDOWN_SECONDS + EXIT_SECONDS:
            time.sleep(min(0.25 + waited / 2, POLL_SECONDS))
            with contextlib.suppress(SlurmError):
                jobs = self._running(jobs)
        return jobs

    def _running(self, jobs: list[Job]) -> list[Job]:
        listed = set(self._listed("--states=RUNNING") if jobs else ())
        return [job for job in jobs if job.id in listed]

    def _cancel(self, jobs: list[Job]) -> None:
        try:
            if jobs:
                self._run(["scancel", "--quiet", *(job.id for job in jobs)])
        except SlurmError as error:
            log.warning("its jobs will end only after their death_timeout: %s", error)

    def _submit(self, name: str) -> None:
        try:
            said = self._run(self._script.submit, self._script.text(self._scheduler, name))
            if not (found := re.search(r"^(?:Submitted batch job )?(\d+)\b", said, re.MULTILINE)):
                raise SlurmError(f"sbatch named no job: {said!r}")
        except SlurmError:
            self._back_off()
            raise
        workers = [f"{name}-{index}" for index in range(self._script.processes)]
        self._jobs.append(Job(found[1], workers))

    def _forget(self, ended: list[Job]) -> None:
        self._jobs = [job for job in self._jobs if job not in ended]
        if failed := [job.id for job in ended if not (job.has_joined or job.is_dismissed)]:
            text = "Slurm job %s ended before any worker joined: see its log. Trying again in %g s"
            log.warning(text, ", ".join(failed), self._backoff)
            self._back_off()

    def _back_off(self) -> None:
        self._barred_until = time.monotonic() + self._backoff
        self._backoff = min(2 * self._backoff, LONGEST_BACKOFF_SECONDS)

    def _listed(self, *filters: str) -> list[str]:
        return self._run(["squeue", "--me", "--all", "--noheader", "--format=%A", *filters]).split()

    def _signal(self, name: str, jobs: list[Job]) -> None:
        if jobs:
            self._run(["scancel", "--quiet", "--batch", f"--signal={name}", *(j.id for j in jobs)])

    def _run(self, command: list[str], text: str = "") -> str:
        # A user's defaults for these commands could hide jobs from them, or ask for a yes.
        filters = "SQUEUE_", "SCANCEL_"
        variables = {k: v for k, v in self._environment().items() if not k.startswith(filters)}
        try:
            done = subprocess.run(
                command,
                input=text,
                env=variables,
                capture_output=True,
                text=True,
                timeout=COMMAND_SECONDS,
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            raise SlurmError(f"can't run {command[0]}: {error}") from None
        if done.returncode:
            raise SlurmError(f"{command[0]} failed: {done.stderr.strip()}")
        return done.stdout
