"""The systems that are compared, each started only through its public commands."""

from __future__ import annotations

import importlib
import re
import sys
import time
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any

from slackwater.bench import kernels
from slackwater.bench.workload import WARM_UP_SECONDS, Client, Figures, Workload
from slackwater.config.limits import MIB

HOST = "127.0.0.1"
CONNECT_SECONDS = 120


class System(ABC):
    package: str  # where its Client is
    capped = True
    spills_to_cache = False  # so what it reads back never comes from the device
    has_nanny = False  # whose memory is then not counted
    waits_for_scheduler = True

    @abstractmethod
    def scheduler(self, port: int, folder: Path) -> list[str]: ...

    @abstractmethod
    def worker(self, address: str, name: str, slots: int, cap: int, folder: Path) -> list[str]: ...

    def workers(self, client: Client, nodes: int, slots: int) -> list[str]:
        """Waits for a cluster of this size, and returns its workers' addresses."""
        client.wait_for_workers(nodes, timeout=CONNECT_SECONDS + nodes)
        workers = client.scheduler_info(n_workers=-1)["workers"]
        if (found := [each["nthreads"] for each in workers.values()]) != [slots] * nodes:
            raise ValueError(f"the cluster has {len(found)} nodes and {sum(found)} slots in all")
        return list(workers)

    def warm_up(self, client: Client, job: Workload, workers: list[str]) -> None:
        job.warm_up(client, workers)

    def times_fetched(self, client: Client, key: tuple[str, int], size: int) -> int | None:
        """By its own account, for a result of the latest graph that is alone in its group."""
        return None

    def counters(self, client: Client) -> Figures:
        """Its own totals so far. "task seconds" is the time that slots have spent in tasks."""
        return {}

    def peaks(self, client: Client) -> list[tuple[int, int]]:
        """The most memory that each node has ever held, and its cap, if the system knows."""
        return []

    def environment(self, folder: Path) -> dict[str, str]:
        return {}

    def connect(self, address: str, name: str, *, set_as_default: bool = False) -> Client:
        client_class = importlib.import_module(self.package).Client
        return client_class(
            address, name=name, timeout=CONNECT_SECONDS, set_as_default=set_as_default
        )


class Slackwater(System):
    package = "slackwater"

    def scheduler(self, port: int, folder: Path) -> list[str]:
        return python_module("slackwater", "scheduler", host=HOST, port=port, state_dir=folder)

    def worker(self, address: str, name: str, slots: int, cap: int, folder: Path) -> list[str]:
        command = python_module("slackwater", "worker", address, host=HOST, name=name)
        return command + _flags(slots=slots, memory_limit=cap, spill_dir=folder)

    def times_fetched(self, client: Client, key: tuple[str, int], size: int) -> int:
        (group,) = (group for group in client.report()["groups"] if group["name"] == key[0])
        return round(float(group["bytes_copied"]) / size)

    def counters(self, client: Client) -> Figures:
        totals = client.ask("status")["totals"]
        return {
            "task seconds": totals["slot_seconds_running"],
            "written MiB": totals["bytes_spilled"] / MIB,
            "read MiB": totals["bytes_read_back"] / MIB,
            "sent MiB": (totals["bytes_copied"] + totals["bytes_exchanged"]) / MIB,
            "tasks recomputed": totals["tasks_recomputed"],
            "workers lost": totals["workers_lost"],
        }

    def peaks(self, client: Client) -> list[tuple[int, int]]:
        caps = [w["memory_limit"] for w in client.scheduler_info(n_workers=-1)["workers"].values()]
        return [(worker["peak"], max(caps)) for worker in client.ask("status")["workers"]]


class Dask(System):
    """dask.distributed with its default settings."""

    package = "distributed"
    spills_to_cache = True
    has_nanny = True
    LIBRARY_TEXT = 24 * MIB  # Dask holds this against its limit, and the audit does not

    def scheduler(self, port: int, folder: Path) -> list[str]:
        command = python_module("dask", "scheduler", "--no-dashboard", host=HOST, port=port)
        return command + _flags(dashboard_address=f"{HOST}:0")

    def worker(self, address: str, name: str, slots: int, cap: int, folder: Path) -> list[str]:
        nanny = "--nanny" if self.has_nanny else "--no-nanny"
        return python_module("dask", "worker", address, nanny, "--no-dashboard") + _flags(
            host=HOST,
            dashboard_address=f"{HOST}:0",
            name=name,
            nthreads=slots,
            memory_limit=cap + self.LIBRARY_TEXT if self.capped else 0,
            local_directory=folder,
        )

    def times_fetched(self, client: Client, key: tuple[str, int], size: int) -> int:
        def count(dask_worker: Any) -> int:
            return sum(key in entry["keys"] for entry in dask_worker.transfer_incoming_log)

        return sum(client.run(count).values())

    def counters(self, client: Client) -> Figures:
        def task_seconds(dask_scheduler: Any) -> float:
            kinds = dask_scheduler.task_prefixes.values()
            return float(sum(kind.all_durations.get("compute", 0.0) for kind in kinds))

        return {"task seconds": client.run_on_scheduler(task_seconds)}

    def environment(self, folder: Path) -> dict[str, str]:
        return {"DASK_TEMPORARY_DIRECTORY": str(folder)}


class UnlimitedDask(Dask):
    """Dask at its fastest: it never spills, and never trims replicas."""

    capped = False
    has_nanny = False

    def environment(self, folder: Path) -> dict[str, str]:
        return super().environment(folder) | {
            "DASK_DISTRIBUTED__SCHEDULER__ACTIVE_MEMORY_MANAGER__START": "False",
            "PYTHONHASHSEED": "1",  # a nanny's job: shuffles need workers to hash alike
        }


class Frisky(System):
    """Dask's scheduler and workers, written again in Rust. It has its defaults, and Dask's cap."""

    package = "frisky"
    spills_to_cache = True
    waits_for_scheduler = False

    def scheduler(self, port: int, folder: Path) -> list[str]:
        return python_module("frisky.cli", "scheduler", "--no-dashboard", address=f"{HOST}:{port}")

    def worker(self, address: str, name: str, slots: int, cap: int, folder: Path) -> list[str]:
        command = python_module("frisky.cli", "worker", address.removeprefix("tcp://"))
        return command + _flags(nthreads=slots, memory_limit=cap + Dask.LIBRARY_TEXT)

    def workers(self, client: Client, nodes: int, slots: int) -> list[str]:
        while len(found := re.findall(r"(?m)^(\S+): processing=", client.dump_state())) < nodes:
            time.sleep(0.1)
        return found

    def warm_up(self, client: Client, job: Workload, workers: list[str]) -> None:
        """Its slots are threads, and its `submit` has no `pure`."""
        task = (kernels.at_pace, WARM_UP_SECONDS, kernels.import_all, job.imports)
        client.gather([client.submit(*task, workers=[name]) for name in workers])

    def environment(self, folder: Path) -> dict[str, str]:
        return {"TMPDIR": str(folder)}  # where it spills

    def connect(self, address: str, name: str, *, set_as_default: bool = False) -> Client:
        return importlib.import_module(self.package).Client(address.removeprefix("tcp://"))


SYSTEMS = {
    "slackwater": Slackwater(),
    "dask": Dask(),
    "dask-unlimited": UnlimitedDask(),
    "frisky": Frisky(),
}
USUAL_SYSTEMS = "slackwater,dask,dask-unlimited"


def python_module(module: str, *arguments: str, **options: object) -> list[str]:
    return [sys.executable, "-P", "-m", module, *arguments, *_flags(**options)]


def _flags(**options: object) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
