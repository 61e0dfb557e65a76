"""Turns the arguments of dask-jobqueue's SLURMCluster into a job that runs `slackwater nodes`.

That library reads its own configuration files, and writes the job's directives.
"""

from __future__ import annotations

import re
import shlex
import sys
from typing import Any

import dask.config

from slackwater.config.limits import MIB, MIN_MEMORY_LIMIT
from slackwater.config.settings import SettingError, WorkerSettings
from slackwater.deploy.sources import flag_of, names_of, unknown

LEAST_HEADROOM = 64 * MIB  # of a job's memory, for `nodes` itself and the kernel
LEAST_NOTICE, MOST_NOTICE = 30, 600  # seconds before the walltime; a tenth of it within these

_LIFETIME = re.compile(r"--lifetime-restart|--lifetime(-stagger)?[= ]+('[^']*'|\"[^\"]*\"|\S+)")
_OURS = {"name", "slots", "port", "scheduler_file"}  # settings that extra arguments can't give


class JobScript:
    def __init__(self, host: str, arguments: dict[str, Any]) -> None:
        """Workers listen on `host`, unless an interface is given."""
        try:
            from dask_jobqueue.slurm import SLURMJob
        except ImportError as error:
            raise ImportError("SLURMCluster needs `pip install dask-jobqueue`") from error

        def given(name: str) -> Any:
            return configured(name, arguments.get(name), arguments.get("config_name"))

        if arguments.get("worker_command"):
            raise TypeError("SLURMCluster does not support the argument 'worker_command'")
        job: Any = SLURMJob(**arguments)  # type: ignore[no-untyped-call]
        self._job = job
        self.processes: int = job.worker_processes
        self.slots: int = job.worker_process_threads
        self.memory: int = job.worker_memory
        self.submit: list[str] = shlex.split(job.submit_command)
        if self.processes < 1 or self.slots < 1:
            raise SettingError(f"processes must be from 1 to cores, not {self.processes}")
        self.cap = (self.memory - max(LEAST_HEADROOM, self.memory // 32)) // self.processes
        if self.cap < MIN_MEMORY_LIMIT:
            least = (self.processes * MIN_MEMORY_LIMIT + LEAST_HEADROOM) // MIB
            raise SettingError(f"{self.processes} processes need a memory of {least} MiB or more")
        notice = notice_for(job.job_header)
        if "--signal" not in job.job_header and "--signal" not in job.job_directives_skip:
            job.job_header += f"\n#SBATCH --signal=B:TERM@{notice}"
        self.header: str = job.job_header

        # As in dask-jobqueue, the job's shell expands these.
        python, folder = given("python") or shlex.quote(sys.executable), given("local_directory")
        if interface := given("interface"):
            host = f'"$({python} -m slackwater.net.interfaces {shlex.quote(interface)})"'
        self._start = f"export TMPDIR={folder}\nmkdir -p $TMPDIR || exit\n" if folder else ""
        self._start += f"exec {python} -m slackwater nodes"  # so that signals to the job reach it
        self._flags = [
            *(f"--nodes {self.processes}", f"--slots {self.slots}", f"--memory-limit {self.cap}"),
            *(f"--host {host}", f"--drain-timeout {notice}"),
            f"--death-timeout {shlex.quote(str(given('death_timeout') or 0))}",
            _extra_flags(given("worker_extra_args") or given("extra") or []),
        ]

    def text(self, scheduler: str, name: str) -> str:
        """`scheduler` is its address, or the flag for its file."""
        command = " ".join([self._start, scheduler, "--name", shlex.quote(name), *self._flags])
        before, _, _ = self._job.job_script().rstrip("\n").rpartition("\n")
        return f"{before}\n{command.rstrip()}\n"


def configured(name: str, value: Any, config_name: str | None) -> Any:
    """That value, or else what dask-jobqueue's configuration has for the argument."""
    key = f"jobqueue.{config_name or 'slurm'}.{name.replace('_', '-')}"
    return dask.config.get(key, None) if value is None else value


def notice_for(header: str) -> int:
    """For how many seconds before its walltime a job hands over its results."""
    limits = re.findall(r"(?:\s-t\s*|--time[= ]+)['\"]?(?:(\d+)-)?(\d+(?::\d+)*)", header)
    days, clock = limits[-1] if limits else ("", "0")
    parts = list(map(int, clock.split(":")))
    units = (3600, 60, 1) if days or len(parts) == 3 else (60, 1)
    seconds = 86_400 * int(days or 0) + sum(n * unit for n, unit in zip(parts, units, strict=False))
    return min(max(seconds // 10, LEAST_NOTICE), MOST_NOTICE) if seconds else MOST_NOTICE


def _extra_flags(arguments: list[object]) -> str:
    """Dask's `--lifetime` is left out, as a worker hands over before its walltime anyway."""
    text = _LIFETIME.sub("", " ".join(map(str, arguments))).strip()
    known = [flag_of(name) for name in names_of(WorkerSettings) if name not in _OURS]
    known += "--config", "--log-level"
    for flag in (word.partition("=")[0] for word in shlex.split(text)):
        if flag.startswith("--") and flag not in known:
            raise unknown("option in worker_extra_args:", flag, known)
    return text
