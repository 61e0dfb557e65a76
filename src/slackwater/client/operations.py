"""The client's methods for looking at the cluster, and at where data is kept."""

from __future__ import annotations

import time
from math import inf
from typing import Any

from slackwater.client.arguments import (
    Timeout,
    Workers,
    refuse,
    seconds,
    whole_number,
    worker_names,
)
from slackwater.client.connection import Connection, version_differences
from slackwater.client.futures import await_ends, futures_of, usable
from slackwater.client.results import Deadline
from slackwater.client.session.holds import Lease
from slackwater.client.session.outgoing import pieces
from slackwater.config.versions import versions
from slackwater.observe.job_report import JobReport
from slackwater.protocol.environments import difference

LONGEST_POLL_SECONDS = 0.5


def _url(address: str) -> str:
    return f"tcp://{address.removeprefix('tcp://')}"


class Operations(Connection):
    def wait_for_workers(self, n_workers: int, timeout: Timeout = None) -> None:
        self._await_workers(whole_number("n_workers", n_workers, 0), timeout)

    def scheduler_info(self, n_workers: int = -1, **unsupported: Any) -> dict[str, Any]:
        """Describes the cluster, and its first `n_workers` workers (all by default)."""
        refuse("scheduler_info", unsupported)
        workers = {url: worker | _as_in_dask(worker) for url, worker in self._workers().items()}
        return {
            "type": "Scheduler",
            "id": f"Scheduler-{self.link.welcome.instance}",
            "address": self.address,
            "started": self.link.welcome.instance / 1e9,
            "services": {"dashboard": self.link.welcome.dashboard_port},
            "n_workers": len(workers),
            "total_threads": sum(worker["slots"] for worker in workers.values()),
            "total_memory": sum(worker["memory_limit"] for worker in workers.values()),
            "workers": workers if n_workers < 0 else dict(list(workers.items())[:n_workers]),
        }

    def nthreads(self, workers: Workers = None) -> dict[str, int]:
        """Each worker's slots."""
        return {url: worker["slots"] for url, worker in self._workers(workers).items()}

    ncores = nthreads

    def get_versions(self, check: bool = False, **unsupported: Any) -> dict[str, Any]:
        """With `check`, raises ValueError if the client and the cluster differ."""
        refuse("get_versions", unsupported)
        scheduler = self.link.welcome.versions[0]
        workers = {url: worker["versions"] for url, worker in self._workers().items()}
        if check and (differences := version_differences(workers.values())):
            raise ValueError(differences)
        return {
            "scheduler": {"packages": scheduler},
            "workers": {url: {"packages": found} for url, found in workers.items()},
            "client": {"packages": versions()},
        }

    def report(self, job: str | None = None) -> JobReport:
        """Why a job failed, or where its time went. By default, this client's latest job."""
        session = self.session
        if job is None and not session.latest_job:
            raise ValueError("this client has submitted nothing yet, so there is no job to report")
        return JobReport(self.ask("report", job=job or f"{session.number}-{session.latest_job}"))

    def who_has(self, futures: Any = None) -> dict[Any, list[str]]:
        """The workers that hold each future's result; by default, for all of this client's."""
        session = self.session
        if futures is None:
            named = [(id, key) for id, keys in session.holds.keys_by_id().items() for key in keys]
        else:
            named = [(future.id, future.key) for future in futures_of(futures)]
        holders: dict[int, list[str]] = {}
        for piece in pieces(list(dict(named))):
            holders.update(zip(piece, session.ask("who_has", {"keys": piece}), strict=True))
        return {key: list(map(_url, holders[id])) for id, key in named}

    def has_what(self, workers: Workers = None) -> dict[str, list[Any]]:
        """The keys that each worker holds. Those that this client has no future for are text."""
        own = self.session.holds.keys_by_id()
        held = {_url(address): keys for address, keys in self.ask("has_what").items()}
        return {
            url: [key for id, name in held.get(url, ()) for key in own.get(id, [name])]
            for url in self._workers(workers)
        }

    def replicate(
        self, futures: Any, n: int | None = None, workers: Workers = None, **unsupported: Any
    ) -> None:
        """Returns once `n` workers (by default, all) hold each result. The copies are kept."""
        refuse("replicate", unsupported)
        count = None if n is None else whole_number("n", n, 1)
        among = {} if workers is None else {"workers": self._addresses(workers)}
        leases = self._finished(futures)
        for piece in pieces(list(leases)):
            self.ask("replicate", keys=piece, n=count, **among)

    def rebalance(self, futures: Any = None, workers: Workers = None, **unsupported: Any) -> None:
        """Evens out the workers' memory by moving these results, or any."""
        refuse("rebalance", unsupported)
        leases = None if futures is None else self._finished(futures)
        self.ask(
            "rebalance",
            keys=None if leases is None else list(leases),
            workers=None if workers is None else self._addresses(workers),
        )

    def retire_workers(
        self, workers: Workers = None, close_workers: bool = True, **unsupported: Any
    ) -> dict[str, Any]:
        """Moves these workers' results to others, then stops them."""
        refuse("retire_workers", unsupported | {"close_workers": None if close_workers else False})
        if workers is None:
            raise TypeError("Slackwater's retire_workers needs the argument 'workers'")
        leaving = self._workers(workers)
        self.ask("retire", workers=[each["address"] for each in leaving.values()], missing_ok=True)
        return leaving

    def _await_workers(self, wanted: int, timeout: Timeout, patience: float = inf) -> None:
        """Without a `timeout`, `patience` applies. It runs only while the scheduler answers.

        That is for a copy of a value, which a worker of any environment can hold.
        """
        deadline = Deadline(seconds(timeout))
        paused, pause, question = 0.0, 0.01, {"awaited": wanted, "own": patience == inf}
        while (count := len(self.session.ask("workers", question, _at_least_1(deadline)))) < wanted:
            if deadline.left() == 0 or (timeout is None and paused >= patience):
                limit = patience if timeout is None else deadline.seconds
                text = f"only {count} of {wanted} workers came in {limit} s"
                raise TimeoutError(text + self._unlike_workers())
            time.sleep(pause)
            paused, pause = paused + pause, min(1.5 * pause, LONGEST_POLL_SECONDS)

    def _unlike_workers(self) -> str:
        for worker in self.session.ask("workers", {}, 5.0):
            if text := difference(self.link.environment, worker["environment"]):
                return f", and {worker['name']} does not count, as it has {text}"
        return ""

    def _workers(self, chosen: Workers = None) -> dict[str, dict[str, Any]]:
        """By URL, those with any of the chosen names, addresses or hosts, or else its own."""
        names = set(worker_names(chosen))
        return {
            _url(worker["address"]): worker
            for worker in self.ask("workers", own=chosen is None)
            if chosen is None or names & _names_of(worker)
        }

    def _addresses(self, chosen: Workers) -> list[str]:
        names = worker_names(chosen)
        workers = self._workers(None if chosen is None else names).values()
        if unknown := set(names).difference(*map(_names_of, workers)):
            raise ValueError(f"there is no worker called {min(unknown)!r}")
        return [worker["address"] for worker in workers]

    def _finished(self, futures: Any) -> dict[int, Lease]:
        session, found = self.session, futures_of(futures)
        await_ends(found)
        for future in found:
            if (error := future.exception()) is not None:
                raise error
        return {future.id: usable(future, session) for future in found}


def _as_in_dask(worker: dict[str, Any]) -> dict[str, Any]:
    spilled = worker["on_disk"] - worker["paged"]
    return {
        "type": "Worker",
        "id": worker["name"],
        "nthreads": worker["slots"],
        "status": {"retiring": "closing_gracefully", "paused": "paused"}.get(
            worker["state"], "running"
        ),
        "metrics": {
            "memory": worker["overhead"] + worker["task_memory"] + worker["in_memory"],
            "managed_bytes": worker["in_memory"] + spilled,
            "spilled_bytes": {"memory": spilled, "disk": spilled},
        },
    }


def _names_of(worker: dict[str, Any]) -> set[str]:
    return {worker["name"], worker["address"], worker["host"]}


def _at_least_1(deadline: Deadline) -> float | None:
    """Time for an answer: even with none left, the workers may all be there already."""
    left = deadline.left()
    return None if left is None else max(left, 1.0)
