"""A whole cluster on this machine."""

from __future__ import annotations

import asyncio
import atexit
import contextlib
import itertools
import os
import signal
import threading
import time
from collections.abc import Callable, Generator, Mapping
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Self

from slackwater.client import defaults
from slackwater.client.arguments import Timeout, seconds
from slackwater.client.asynchronous import is_for_a_coroutine
from slackwater.client.client import Client
from slackwater.client.connection import Connection
from slackwater.client.errors import complain_of_losses
from slackwater.client.kits import noted_options
from slackwater.client.scripts import running_scripts
from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.deploy import machine, nodes
from slackwater.deploy.adaptive import Adaptive, Launcher, LocalLauncher
from slackwater.deploy.outcome import Outcome
from slackwater.deploy.rendezvous import kept_token, reserved_port
from slackwater.deploy.sources import as_flags, load, names_of
from slackwater.deploy.supervisor import Process, Supervisor
from slackwater.net.addresses import contact_of, parse_address
from slackwater.net.interfaces import reachable_name
from slackwater.net.tokens import TOKEN_VARIABLE, new_token, token_path
from slackwater.observe.access import dashboard_link
from slackwater.protocol.backups import RESTORED_FILE
from slackwater.protocol.plugins import plugin_name
from slackwater.protocol.tokens import is_operators, workers_token
from slackwater.runtime import StartError
from slackwater.system.library_options import Noted

SCHEDULER = "scheduler"
ASKING_SECONDS = 5.0
START_SECONDS = 120.0

# Arguments of dask.distributed's LocalCluster, with the values that describe what we do anyway.
_ONLY = {
    "processes": (True, None),
    "asynchronous": (False, True, None),
    "protocol": ("tcp", "tcp://", None),
    "worker_dashboard_address": (None,),
}


class LocalCluster:
    """A scheduler and workers as real processes, with dask.distributed's arguments.

    Any field of SchedulerSettings or WorkerSettings is also accepted. Processes that die are
    started again unless `restart` is False. Nothing is left behind when the cluster is closed
    or its owner dies. The dashboard is always served, on a free port if none is given.
    """

    def __init__(
        self,
        name: str | None = None,
        n_workers: int | None = None,
        threads_per_worker: int | None = None,
        *,
        memory_limit: str | float | None = "auto",
        host: str | None = None,
        scheduler_port: int | None = None,
        local_directory: str | os.PathLike[str] | None = None,
        dashboard_address: str | int | None = None,
        silence_logs: int | bool | None = None,
        env: Mapping[str, object] | None = None,
        restart: bool = True,
        config: str | None = None,
        **settings: Any,
    ) -> None:
        host = settings.pop("ip", None) or host  # Dask's older name
        _refuse_unsupported(settings)
        given = {
            "host": host,
            "slots": threads_per_worker,
            "memory_limit": _dask_memory_limit(memory_limit),
            "spill_dir": local_directory,
            # Where variables set these, they lead to another cluster.
            **dict.fromkeys(() if config else ("scheduler_file", "etcd"), ""),
        } | settings
        scheduler = load(
            SchedulerSettings,
            given | {"port": scheduler_port, **_dashboard_port(dashboard_address, host)},
            config,
            defaults={"port": 0, "state_dir": os.devnull},
        )
        worker = load(WorkerSettings, given | {"contact_address": ""}, config)
        count = nodes.default_count(worker) if n_workers is None else n_workers
        nodes.check_count(count)
        self.worker_settings = nodes.with_memory_share(worker, count or machine.cores())
        self.name = name or "LocalCluster"
        self._restart = restart
        self._adaptive: Adaptive | None = None
        self._adapting_client: Client | None = None
        self._indexes = itertools.count()
        self._growing = threading.Lock()
        self._options = Noted(is_for_a_coroutine())
        self._environment = nodes.child_environment(
            {key: str(value) for key, value in (env or {}).items()} | _log_level(silence_logs)
        )
        self._environment |= self._options.for_workers()
        if not is_operators(self._environment.get(TOKEN_VARIABLE, "").strip()):  # another cluster's
            self._environment[TOKEN_VARIABLE] = new_token()
        machine.raise_file_limit()
        self._supervisor = Supervisor(worker.spill_dir)
        self.status = "running"
        atexit.register(self.close)
        try:
            if scheduler.state_dir == os.devnull:
                scheduler = replace(scheduler, state_dir=str(self._supervisor.folder / "state"))
                if scheduler.store:
                    self._supervisor.clear_store_afterwards(scheduler.state_dir, self._environment)
            self._start(scheduler, count)
        except BaseException:
            self.close()
            raise

    @property
    def workers(self) -> dict[str, Process]:
        """The running worker processes by name. Each leads its own process group."""
        processes = self._supervisor.processes()
        return {name: process for name, process in processes.items() if name != SCHEDULER}

    @property
    def token(self) -> str:
        """The cluster's, which follows `slackwater token change`."""
        return self._supervisor.clusters_token() or self._first_token

    @property
    def dashboard_link(self) -> str:
        return dashboard_link(*self._dashboard, self.token)

    @property
    def scheduler_process(self) -> Process | None:
        return self._supervisor.processes().get(SCHEDULER)

    @property
    def is_serving(self) -> bool:
        """Whether the scheduler is running, or about to be started again."""
        return SCHEDULER in self._supervisor.names()

    def get_client(self) -> Client:
        return Client(self)

    def adapt(
        self,
        *,
        minimum: int = 0,
        maximum: float | None = None,
        interval: Timeout = 1.0,
        wait_count: int = 3,
    ) -> Adaptive:
        """Keeps as many workers as the backlog and the kept results call for, until `scale`.

        By default there are at most as many as this machine's cores and memory allow.
        """
        self._stop_adapting()
        if maximum is None:
            maximum = max(nodes.default_count(self.worker_settings), len(self._names()), minimum)
        most = min(maximum, nodes.MOST_NODES)
        return self._adapt(minimum, most, seconds(interval) or 0, wait_count)

    def _adapt(self, minimum: int, maximum: float, interval: float, wait_count: int) -> Adaptive:
        client = self._adapting_client = Client(self, set_as_default=False)
        self._adaptive = Adaptive(client, self._launcher(), minimum, maximum, interval, wait_count)
        return self._adaptive

    def _launcher(self) -> Launcher:
        return LocalLauncher(self._names, self._grow)

    def _stop_adapting(self) -> None:
        if self._adaptive is not None:
            self._adaptive.stop()
        if self._adapting_client is not None:
            self._adapting_client.close()

    def _names(self) -> list[str]:
        return [name for name in self._supervisor.names() if name != SCHEDULER]

    def _grow(self, count: int) -> set[str]:
        """Workers that left results on disk are the first to start again."""
        with self._growing:
            indexes = nodes.to_resume(self._supervisor, self.worker_settings, count)
            indexes += itertools.islice(self._indexes, count - len(indexes))
            return set(map(self._start_worker, indexes))

    def scale(self, n: int) -> None:
        """Starts or drains workers, and returns when there are `n`. It ends any `adapt`.

        Only 0 ends actors. Any other number that would is refused.
        """
        nodes.check_count(n)
        self._stop_adapting()
        present = self._names()
        if 0 < n < len(present):
            with_actors, with_scripts = self._in_use()
            present.sort(key=lambda name: (name not in with_actors, name not in with_scripts))
            spare_actors(with_actors.intersection(present[n:]))
        surplus = present[n:]
        self._supervisor.drain(surplus, signal.SIGUSR1)  # as no replacement is coming
        self._wait_until(
            lambda: set(surplus).isdisjoint(self._supervisor.names()),
            "workers to drain",
            self.worker_settings.handover_timeout + nodes.EXIT_SECONDS,
        )
        self._wait_to_join(self._grow(max(n - len(present), 0)))

    def _wait_to_join(self, added: set[str]) -> None:
        def have_joined(names: set[str]) -> bool:
            if failing := [name for name in added - names if self._supervisor.is_failing(name)]:
                self._supervisor.check()
                raise StartError(f"worker {min(failing)} died as it started; see its output above")
            return added <= names

        if added:
            self._wait_for(have_joined, START_SECONDS + len(added))
        if added and self.worker_settings.preload:
            self._wait_for_preloads(added)
            self._wait_for(have_joined, START_SECONDS)

    def _wait_for_preloads(self, names: set[str]) -> None:
        """Workers join before their preloads end, and leave if one fails."""
        with (
            Client(self, set_as_default=False) as client,
            contextlib.suppress(ValueError),  # one has left already
        ):
            client.run(os.getpid, workers=sorted(names), on_error="ignore")

    def wait_for_workers(self, n_workers: int, timeout: float | None = None) -> None:
        self._wait_for(lambda names: len(names) >= n_workers, timeout)

    def close(self, timeout: float | None = None) -> None:
        """Stops everything at once, whatever `timeout` is. It waits only for plugins' teardowns."""
        self._stop_adapting()
        with contextlib.ExitStack() as closing:
            closing.callback(self._end_processes)
            for client in [each for each in defaults.everyone if each.cluster is self]:
                closing.callback(Connection.close, client)  # or it would wait for the scheduler

    def _end_processes(self) -> None:
        self._supervisor.close()
        self.status = "closed"
        atexit.unregister(self.close)
        outcomes, self._supervisor.last_outcomes = self._supervisor.last_outcomes, {}
        complain_of_losses(
            (plugin_name(each.name), {worker: each.loss}, each.has_rows)
            for worker, outcome in outcomes.items()
            for each in outcome.lost_teardowns
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.to_thread(self.close)

    def __repr__(self) -> str:
        return f"LocalCluster({self.scheduler_address!r}, workers={len(self.workers)})"

    def _start(self, settings: SchedulerSettings, count: int) -> None:
        """The workers start beside the scheduler, as each takes about as long."""
        host, given = reachable_name(settings.host), self._environment.get(TOKEN_VARIABLE, "")
        self._first_token = given.strip() or kept_token(settings.state_dir)
        # If it is started again, it must find free the port where clients look for it.
        port = self._supervisor.keep(reserved_port(settings.host, settings.port))
        settings = replace(settings, port=port)
        self.scheduler_address = f"tcp://{contact_of(settings.contact_address, host, port)}"
        noted_options[self.scheduler_address] = self._options
        arguments = [SCHEDULER, *as_flags(settings)]
        # A scheduler may replace a backup's token, or recover for longer than a `death_timeout`.
        is_backup = Path(settings.state_dir, RESTORED_FILE).exists()
        must_wait = is_backup or self.worker_settings.death_timeout
        child = self._supervisor.start(SCHEDULER, arguments, self._environment, restart=False)
        early = self._grow(0 if must_wait else count)
        self._wait_until(
            lambda: bool(Outcome.read(child.outcome_file).port),
            "the scheduler",
            START_SECONDS + count,
        )
        # Until now, the file could be that of another cluster with the same state folder.
        remove = partial(self._supervisor.remove_afterwards, token_path(port))
        self._supervisor.follow_token(remove, self._first_token)
        child.restart = self._restart
        self._dashboard = host, Outcome.read(child.outcome_file).dashboard_port
        self._wait_to_join(early | self._grow(count - len(early)))

    def _start_worker(self, index: int) -> str:
        return nodes.start_node(
            self._supervisor,
            self.scheduler_address,
            self.worker_settings,
            index,
            self._environment | {TOKEN_VARIABLE: workers_token(self.token)},
            self._restart,
        )

    def _in_use(self) -> tuple[set[str], set[str]]:
        """The workers with actors, and those with scripts. With no answer, any may have one."""
        try:
            with Client(self, set_as_default=False, timeout=ASKING_SECONDS) as client:
                with_scripts = {each.worker for each in running_scripts(client, ASKING_SECONDS)}
                workers = client.session.ask("workers", {}, ASKING_SECONDS)
        except OSError as error:
            text = "the scheduler does not say which workers have actors, so none was stopped"
            raise TimeoutError(f"{text}: try again, or scale to 0") from error
        return {each["name"] for each in workers if each["actors"]}, with_scripts

    def _wait_for(self, enough: Callable[[set[str]], bool], timeout: float | None) -> None:
        with Client(self, set_as_default=False) as client:
            self._wait_until(
                lambda: enough({worker["name"] for worker in client.ask("workers")}),
                "workers to start",
                timeout,
            )

    def _wait_until(
        self, done: Callable[[], bool], what: str, timeout: float | None = START_SECONDS
    ) -> None:
        started = time.monotonic()
        while not done():
            stopped = not self.is_serving
            self._supervisor.check()
            if stopped:
                raise StartError("the scheduler has stopped")
            waited = time.monotonic() - started
            if timeout is not None and waited > timeout:
                raise TimeoutError(f"waited {timeout:g} s for {what}")
            time.sleep(min(0.02 + waited / 20, 0.5))


def spare_actors(doomed: set[str]) -> None:
    """Takes the workers with actors that scaling would stop."""
    if doomed:
        raise RuntimeError(
            f"that would stop the worker {min(doomed)}, and end its actor. "
            "Release the actor first, or keep more workers"
        )


def _refuse_unsupported(arguments: dict[str, Any]) -> None:
    known = {*names_of(SchedulerSettings), *names_of(WorkerSettings)} - {"port"}
    for name in [name for name in arguments if name not in known]:
        value = arguments.pop(name)
        if name not in _ONLY:
            raise TypeError(f"LocalCluster does not support the argument {name!r}")
        if value not in _ONLY[name]:
            raise TypeError(f"LocalCluster does not support {name}={value!r}; leave it out")


def _dask_memory_limit(limit: str | float | None) -> str | float | None:
    if limit == "auto":
        return None
    if limit in (None, 0, "0"):  # "no limit", which here is all that there is
        return machine.default_cap()
    if isinstance(limit, float) and 0 < limit <= 1:
        return int(limit * machine.memory_limit())
    return limit


def _dashboard_port(address: str | int | None, host: str | None) -> dict[str, str]:
    if address is None or address is False:
        return {}
    place, _, port = str(address).strip().rpartition(":")
    if place and parse_address(f"{place}:1")[0] not in (host or "127.0.0.1", host or "localhost"):
        raise SettingError(
            f"dashboard_address must be on the scheduler's host, as in ':8787', not {address!r}"
        )
    return {"dashboard_port": port}


def _log_level(silence_logs: int | bool | None) -> dict[str, str]:
    if silence_logs is None or silence_logs is True:
        return {}
    return {"SLACKWATER_LOG_LEVEL": str(silence_logs or "info")}
