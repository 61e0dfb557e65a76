"""The client's methods for finding out what tasks are doing, and why one failed.

None of them needs a free slot.
"""

from __future__ import annotations

import logging
import os
import time
from collections.abc import Hashable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn

import msgspec
from dask.base import is_dask_collection

from slackwater import program
from slackwater.client import defaults
from slackwater.client.arguments import Workers, refuse, whole_number
from slackwater.client.errors import ClusterError
from slackwater.client.futures import Future, futures_of, usable
from slackwater.client.operations import Operations
from slackwater.client.results import collect
from slackwater.graph.groups import group_of
from slackwater.graph.nodes import name_of
from slackwater.observe.profiles import Profile, dumped_stack
from slackwater.protocol.views import Report

MOST_REPORTED_JOBS = 50  # in a performance report, which keeps the failed and the longest


class Debugging(Operations):
    def processing(self, workers: Workers = None) -> dict[str, tuple[Any, ...]]:
        """The keys of the tasks that each worker runs, or has queued."""
        own, assigned = self.session.holds.keys_by_id(), self.ask("processing")
        return {
            url: tuple(own.get(id, [name])[0] for id, name in assigned.get(worker["address"], ()))
            for url, worker in self._workers(workers).items()
        }

    def call_stack(
        self, futures: Any = None, keys: Iterable[Hashable] | None = None
    ) -> dict[str, dict[Any, list[str]]]:
        """Where each running task is now: all, or these and the tasks that they wait for."""
        own = self.session.holds.keys_by_id()
        names = set(map(name_of, [keys] if isinstance(keys, str) else keys or ()))
        ids = [future.id for future in futures_of([] if futures is None else futures)]
        ids += [id for id, keys in own.items() if names & {*map(name_of, keys)}] if names else []
        every = futures is None and keys is None
        found = self._probe("stacks", None, keys=None if every else ids, names=list(names))
        return {
            url: {
                own.get(id, [name])[0]: list(map(str, dumped_stack(dump)))
                for id, name, dump in tasks
            }
            for url, tasks in found.items()
            if tasks
        }

    def profile(
        self,
        key: Hashable = None,
        start: float | None = None,
        stop: float | None = None,
        workers: Workers = None,
        merge_workers: bool = True,
        *,
        filename: str | os.PathLike[str] | None = None,
        **unsupported: Any,
    ) -> Profile | dict[str, Profile]:
        """Where tasks have spent their time, sampled as they ran. `key` is a key or its prefix.

        `start` and `stop` are Unix times. With `filename`, a flame graph is written there too.
        """
        refuse("profile", {name: value for name, value in unsupported.items() if value})
        now = time.time()
        stretch = [now - (start or 0), 0 if stop is None else now - stop]
        group = None if key is None else group_of(key)
        found = self._probe("profile", workers, group=group, seconds_ago=stretch)
        merged = Profile(sample for samples in found.values() for sample in samples)
        if filename is not None:
            _write_page(filename, "Profile", [], merged)
        return merged if merge_workers else {url: Profile(each) for url, each in found.items()}

    def get_worker_logs(
        self, n: int | None = None, workers: Workers = None, **unsupported: Any
    ) -> dict[str, tuple[tuple[str, str], ...]]:
        """Each worker's latest (level, line) pairs, newest first, with its tasks' output."""
        refuse("get_worker_logs", {name: value for name, value in unsupported.items() if value})
        most = None if n is None else whole_number("n", n, 0)
        return {
            url: tuple(_log_line(*entry) for entry in entries[:most])
            for url, entries in self._probe("logs", workers).items()
        }

    def forward_logging(self, logger_name: str | None = None, level: int | str = 0) -> None:
        """Has this client's later tasks send a logger's records to the same logger here."""
        session = self.session
        session.logs = session.logs | {logger_name or "": logging.NullHandler(level).level}

    def unforward_logging(self, logger_name: str | None = None) -> None:
        session = self.session
        session.logs = {n: each for n, each in session.logs.items() if n != (logger_name or "")}

    def recreate_error_locally(self, future: Any) -> NoReturn:
        """Runs the task that made a future fail in this process, where a debugger can see it."""
        futures = futures_of(future) if is_dask_collection(future) else [future]
        failed = next((each for each in futures if each.exception() is not None), None)
        if failed is None:
            raise ValueError("recreate_error_locally takes a future, or a persist, that has failed")
        self._run_here(failed, origin=True)
        raise ClusterError(f"the task ran here without an error; it had {failed.exception()!r}")

    def recreate_task_locally(self, future: Future[Any]) -> Any:
        """Runs a future's task in this process, on its inputs from the cluster."""
        return self._run_here(future, origin=False)

    def _run_here(self, future: Future[Any], origin: bool) -> Any:
        session = self.session
        recipe = self.ask("recipe", key=usable(future, session).hold.id, origin=origin)
        payload, inputs = recipe
        leases = [session.holds.with_id(id) or session.want([(n, id)])[0] for n, id in inputs]
        found = collect(self.link, session, [lease.hold.id for lease in leases])
        values = [found[id] for _, id in inputs]
        result = None
        try:
            for step in program.load(payload):
                result = step.run(result, {at: values[at] for at in step.inputs})
        finally:
            program.unload()
        return result

    def _probe(self, what: str, workers: Workers, **more: Any) -> dict[str, list[Any]]:
        among = None if workers is None else self._addresses(workers)
        found = self.ask("probe", what=what, workers=among, **more)
        return {f"tcp://{address}": entries for address, entries in found.items()}


@contextmanager
def performance_report(
    filename: str | os.PathLike[str] = "dask-report.html",
    stacklevel: int = 1,
    mode: str | None = None,
    **unsupported: Any,
) -> Iterator[None]:
    """Writes one HTML file on the block's jobs: each one's report, and a profile of their tasks.

    It is written if the block raises, too, and needs no network whatever `mode` is.
    """
    refuse("performance_report", unsupported)
    client: Debugging = defaults.require()
    if not (folder := Path(filename).expanduser().parent).is_dir():
        raise FileNotFoundError(f"performance_report can't write to {folder}: no such folder")
    began = time.monotonic()
    try:
        yield
    finally:
        ids = client.ask("jobs", seconds_ago=time.monotonic() - began)
        reports = [client.ask("report", job=id) for id in ids[:MOST_REPORTED_JOBS]]
        found = client._probe("profile", None, own=True, seconds_ago=[time.monotonic() - began, 0])
        _write_page(
            filename,
            "Performance report",
            sorted(msgspec.convert(reports, list[Report]), key=lambda each: each.job.started),
            Profile(sample for samples in found.values() for sample in samples),
            len(ids) - len(reports),
        )


def _write_page(
    filename: str | os.PathLike[str],
    title: str,
    reports: list[Report],
    profile: Profile,
    left_out: int = 0,
) -> None:
    from slackwater.observe.markup import page  # Jinja is slow to import

    Path(filename).expanduser().write_text(page(title, reports, profile, left_out), "utf-8")


def _log_line(when: float, level: int, text: str) -> tuple[str, str]:
    name = logging.getLevelName(level)
    return name, f"{time.strftime('%Y-%m-%d %H:%M:%S', time.localtime(when))} - {name} - {text}"
