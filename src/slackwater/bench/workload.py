"""What every workload offers: `run(client)` must give the same answer as `reference()`."""

from __future__ import annotations

import hashlib
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, ClassVar

from slackwater.bench import kernels
from slackwater.bench.kernels import Words
from slackwater.config.limits import MIB
from slackwater.deploy import machine

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage

Client = Any  # Slackwater's or dask.distributed's: workloads use only what the two share
Connect = Callable[..., Client]  # takes a user's name; picklable, for other processes
Figures = dict[str, float]

WARM_UP_SECONDS = 0.3  # long enough that each of a worker's slots takes one task


@dataclass(frozen=True)
class Size:
    nodes: int = 16
    seed: int = 1
    slots: int = 1  # of each node
    cap_mib: int = 0  # of each node, or 0 for what suits the workload
    pace: float = 0.0  # least seconds that a synthetic task takes
    scale: float = 1.0  # multiplies the work given to each node
    part_mib: int = 1  # of one partition
    keep_mib: int = 300  # of results or input, for each node
    clients: int = 0  # in the crowd of `fairness`
    busy_clients: int = 0  # of one further user there, who always wants more slots than there are
    data: str = "bench-data"  # the folder for input files, which are made once


class Workload(ABC):
    default_size: ClassVar[Size] = Size()
    headline: ClassVar[str] = "seconds"  # the figure to plot
    imports: ClassVar[tuple[str, ...]] = (kernels.__name__,)  # what its tasks will import
    caps_dask: ClassVar[bool] = True  # False: Dask always gets all the memory that it needs

    def __init__(self, size: Size) -> None:
        self.size = size

    @property
    def slots(self) -> int:
        return self.size.slots

    @property
    def memory_limit(self) -> int:
        return (self.size.cap_mib or 256 * self.slots) * MIB

    @property
    def table(self) -> tuple[tuple[str, int], int] | None:
        """The key and size of a result whose copies are to be counted."""
        return None

    def scaled(self, amount: float) -> int:
        return max(1, round(amount * self.size.scale))

    def warm_up(self, client: Client, workers: list[str]) -> None:
        """Has every slot of these workers import what the tasks need."""
        task = (kernels.at_pace, WARM_UP_SECONDS, kernels.import_all, self.imports)
        slots = workers * self.slots
        client.gather([client.submit(*task, workers=[name], pure=False) for name in slots])

    def prepare(self, connect: Connect) -> None:  # noqa: B027
        """Does what should not be timed."""

    @abstractmethod
    def run(self, client: Client) -> str:
        """Runs the job on a cluster, and returns a digest of its result."""

    @abstractmethod
    def reference(self) -> str:
        """Works out the same digest on this machine, with no cluster."""

    def agrees(self, answer: str, expected: str) -> bool:
        return answer == expected

    def finish(self, usage: Usage) -> Figures:
        """Ends what `prepare` began, and returns this workload's own figures of the run."""
        return {}


def digest(*pieces: bytes) -> str:
    return hashlib.blake2b(b"".join(pieces), digest_size=8).hexdigest()


def total_over(count: int, summarise: Callable[[int], Words]) -> Words:
    """Adds up `summarise(i)` for each i below `count`, on threads and in little memory."""
    threads = min(count, machine.cores(), 8)  # more only queue for the GIL

    def stripe(first: int) -> Words:
        return kernels.total_of([summarise(i) for i in range(first, count, threads)])

    with ThreadPoolExecutor(threads) as pool:
        return kernels.total(*pool.map(stripe, range(threads)))
