"""A scheduler on this machine, whose workers are Slurm jobs."""

from __future__ import annotations

import contextlib
import ipaddress
import os
import secrets
import shlex
import socket
from collections.abc import Mapping
from math import ceil, floor, inf
from pathlib import Path
from typing import Any

from dask.utils import parse_bytes

from slackwater import unsupported
from slackwater.client.arguments import Timeout, seconds
from slackwater.client.client import Client
from slackwater.client.errors import complain_of_losses
from slackwater.client.local_cluster import ASKING_SECONDS, LocalCluster, spare_actors
from slackwater.deploy import nodes
from slackwater.deploy.adaptive import Adaptive, Workers
from slackwater.deploy.dask_settings import with_dask_settings
from slackwater.deploy.jobqueue import JobScript, configured
from slackwater.deploy.slurm import Jobs
from slackwater.net import scheduler_file
from slackwater.net.interfaces import address_of, listening_host
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.protocol.tokens import workers_token

LOOK_SECONDS = 1.0  # between looks for jobs to replace, at a fixed size


class SLURMCluster(LocalCluster):
    """Takes the arguments and configuration of dask-jobqueue's class, which must be installed.

    `scheduler_options` may also have any field of SchedulerSettings. A job hands its results over
    shortly before its walltime, and is replaced.
    """

    _jobs: Jobs | None = None  # once there is a scheduler

    def __init__(
        self,
        n_workers: int = 0,
        *,
        name: str | None = None,
        scheduler_options: Mapping[str, Any] | None = None,
        silence_logs: int | str | bool | None = None,
        shared_temp_directory: str | None = None,
        **arguments: Any,
    ) -> None:
        def given(name: str, value: Any) -> Any:
            return configured(name, value, arguments.get("config_name"))

        if arguments.pop("security", None):
            raise TypeError(unsupported.refusal("security", unsupported.ARGUMENTS))
        options = {each: arguments.pop(each, None) for each in ("asynchronous", "protocol")}
        options |= {"silence_logs": silence_logs}
        options |= given("scheduler_options", scheduler_options) or {}
        interface = options.pop("interface", None) or given("interface", arguments.get("interface"))
        host, port = _place(options.pop("host", None), options.pop("port", None), interface)
        bound = socket.getaddrinfo(listening_host(host), None)[0][4][0]
        is_private = ipaddress.ip_address(bound).is_loopback
        script = self._script = JobScript(host if is_private else "0.0.0.0", arguments)
        name = name or "SLURMCluster"
        super().__init__(
            name, 0, memory_limit=script.cap, host=host, scheduler_port=port, **options
        )
        try:
            self._contact = self._leave_word(given("shared_temp_directory", shared_temp_directory))
            variables = with_dask_settings(os.environ)

            def environment() -> dict[str, str]:
                return {**variables, TOKEN_VARIABLE: workers_token(self.token)}

            self._jobs = Jobs(script, self._contact, name, environment)
            self.scale(n_workers)
        except BaseException:
            self.close()
            raise

    @property
    def workers(self) -> dict[str, Any]:
        """The workers that are running or queued, by name, each with its job. That has an `id`."""
        jobs = self._jobs.staying() if self._jobs else ()
        return {name: job for job in jobs for name in job.workers}

    @property
    def job_header(self) -> str:
        return self._script.header

    def job_script(self) -> str:
        return self._script.text(self._contact, "dummy-name")

    def scale(
        self,
        n: int | None = None,
        jobs: int = 0,
        memory: str | None = None,
        cores: int | None = None,
    ) -> None:
        """Keeps enough whole jobs for `n` workers, or for the others. It does not wait for them."""
        if self._jobs is None:
            return
        if self.status == "closed":
            raise RuntimeError("the cluster is closed")
        count = self._script.processes * ceil(max(self._in_jobs(n, jobs, memory, cores)))
        self._stop_adapting()
        try:
            workers = self._review()
            if count < len(self.workers):
                with_actors, with_scripts = self._in_use() if count else (set(), set())
                surplus = self._jobs.surplus(count, workers, with_scripts)
                if count:
                    spare_actors(with_actors & {name for job in surplus for name in job.workers})
                self._jobs.dismiss(surplus)
            self._jobs.forgive()
            self._jobs.grow_to(count, lambda: True)
        finally:
            if count := min(count, len(self.workers)):
                self._adapt(count, count, LOOK_SECONDS, 1)

    def adapt(
        self,
        *,
        minimum: int = 0,
        maximum: float | None = None,
        interval: Timeout = 1.0,
        wait_count: int = 3,
        minimum_jobs: int | None = None,
        maximum_jobs: float | None = None,
        minimum_memory: str | None = None,
        maximum_memory: str | None = None,
        minimum_cores: int | None = None,
        maximum_cores: int | None = None,
    ) -> Adaptive:
        """Keeps as many whole jobs as the backlog and the kept results call for, until `scale`."""
        least = max(self._in_jobs(minimum, minimum_jobs, minimum_memory, minimum_cores))
        most = min([inf, *self._in_jobs(maximum, maximum_jobs, maximum_memory, maximum_cores)])
        each = self._script.processes
        most = floor(nodes.MOST_NODES / each if most == inf else most)
        if most < max(least, 1):
            raise ValueError(f"adapt's bounds allow no whole number of jobs of {each} workers")
        self._stop_adapting()
        return self._adapt(each * ceil(least), each * most, seconds(interval) or 0, wait_count)

    def __repr__(self) -> str:
        return f"SLURMCluster({self.scheduler_address!r}, workers={len(self.workers)})"

    def _end_processes(self) -> None:
        try:
            if self._jobs is not None:
                self._end_jobs(self._jobs)
        finally:
            super()._end_processes()

    def _end_jobs(self, jobs: Jobs) -> None:
        """The scheduler outlasts them, since it alone hears how their teardowns went."""
        before: dict[str, Any] = {}
        try:
            before = self._status() if jobs.are_ours_to_end else {}
        finally:
            jobs.close({each["name"] for each in before.get("workers", ())})
        if before.get("plugins"):
            earlier = _losses(before)
            complain_of_losses(each for each in _losses(self._status()) if each not in earlier)

    def _status(self) -> dict[str, Any]:
        """Empty if the scheduler is away, or Python is exiting and so starts no thread."""
        with (
            contextlib.suppress(OSError, RuntimeError),
            Client(self, set_as_default=False, timeout=ASKING_SECONDS) as client,
        ):
            return dict(client.ask("status"))
        return {}

    def _launcher(self) -> Jobs:
        assert self._jobs is not None
        return self._jobs

    def _review(self) -> Workers:
        if self._jobs is not None and self.workers and (status := self._status()):
            self._jobs.review(workers := list(status["workers"]))
            return workers
        return []

    def _in_jobs(
        self, workers: float | None, jobs: float | None, memory: str | None, cores: int | None
    ) -> list[float]:
        """Each of these sizes that is given."""
        script = self._script
        sizes = workers, jobs, None if memory is None else parse_bytes(memory), cores
        if negative := [size for size in sizes if size and size < 0]:
            raise ValueError(f"a cluster's size can't be {negative[0]}")
        units = script.processes, 1, script.memory, script.processes * script.slots
        return [size / unit for size, unit in zip(sizes, units, strict=True) if size is not None]

    def _leave_word(self, folder: str | None) -> str:
        """Returns the argument by which jobs find the scheduler. A file has its token too."""
        if not folder:
            return self.scheduler_address
        place = Path(os.path.expandvars(folder)).expanduser().absolute()
        path = place / f".slackwater-{secrets.token_hex(8)}.json"

        def write(token: str) -> None:
            scheduler_file.write(path, self.scheduler_address, workers_token(token))
            self._supervisor.remove_afterwards(path, if_holds=path.read_text())

        self._supervisor.follow_token(write, self.token)
        return f"--scheduler-file {shlex.quote(str(path))}"


def _losses(status: dict[str, Any]) -> list[tuple[str, dict[str, str], bool]]:
    return [
        (plugin["name"], {worker: why}, plugin["has_rows"])
        for plugin in status.get("plugins", ())
        for worker, why in plugin["lost_teardowns"].items()
    ]


def _place(host: str | None, port: int | None, interface: str | None) -> tuple[str, int | None]:
    """Where the scheduler listens. As in Dask, `host` may end with a port."""
    host = (host or "").removeprefix("tcp://")
    if host.count(":") == 1:
        host, _, digits = host.partition(":")
        port = int(digits)
    return host or (address_of(interface) if interface else "0.0.0.0"), port
