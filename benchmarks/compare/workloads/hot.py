"""Hot results, which every slot wants at once. Workers import this, so it imports little."""

from __future__ import annotations

import math
import random
import time
from abc import abstractmethod
from typing import Any, ClassVar

import numpy as np

from benchmarks.compare.floors import Bounded
from slackwater.bench.kernels import Words, at_pace, noise, query
from slackwater.bench.workload import Client, Connect, Size, digest
from slackwater.config.limits import MIB

# As live objects, with their room in the dict.
PRICES_A_MIB = 7_000
WORDS_A_MIB = 1_200
LEAVES_A_MIB = 7_300  # of a forest's trees
PICKS = 2_000
SCORED_WORDS = 100_000
TREES, FEATURES = 64, 4
FLOOR_READS = 10


class HotObject(Bounded):
    """Every slot runs tasks that read one object of `keep_mib`."""

    imports: ClassVar[tuple[str, ...]] = (__name__,)
    TASKS_A_SLOT = 100
    MADE_IN_A_TASK = True

    @abstractmethod
    def make(self) -> Any: ...

    @staticmethod
    @abstractmethod
    def read(number: int, value: Any) -> object: ...

    @property
    def numbers(self) -> range:
        return range(self.scaled(self.TASKS_A_SLOT * self.size.nodes * self.slots))

    def share(self, client: Client) -> Any:
        return client.submit(self.make)

    def run(self, client: Client) -> str:
        value, pace = self.share(client), self.size.pace
        futures = [client.submit(at_pace, pace, self.read, n, value) for n in self.numbers]
        return digest(repr(client.gather(futures)).encode())

    def reference(self) -> str:
        value = self.make()
        return digest(repr([self.read(n, value) for n in self.numbers]).encode())

    def floor(self, cores: int) -> float:
        """The object is made on one core, and then read on all."""
        started = time.perf_counter()
        value = self.make()
        making = time.perf_counter() - started if self.MADE_IN_A_TASK else 0.0
        sample, started = self.numbers[:FLOOR_READS], time.perf_counter()
        for number in sample:
            self.read(number, value)
        read = (time.perf_counter() - started) / len(sample)
        slots = self.size.nodes * self.slots
        return making + len(self.numbers) * max(self.size.pace / slots, read / min(cores, slots))


class Broadcast(HotObject):
    """A new array. Between machines, one link's time for it adds to the floor."""

    default_size = Size(nodes=8, slots=4, cap_mib=4096, keep_mib=1024, pace=0.02)
    TASKS_A_SLOT = 40

    def make(self) -> Words:
        return noise(self.size.keep_mib * MIB, self.size.seed)

    @staticmethod
    def read(number: int, value: Any) -> bytes:
        return query(number, value, seed=11).tobytes()


class Lookup(HotObject):
    """A dict of prices."""

    default_size = Size(nodes=1, slots=8, cap_mib=16384, keep_mib=2048, pace=0.05)

    def make(self) -> dict[str, int]:
        count = self.size.keep_mib * PRICES_A_MIB
        cents = np.random.default_rng([self.size.seed, 7]).integers(1_000, 2**40, count)
        return {f"product-{number}": price for number, price in enumerate(cents.tolist())}

    @staticmethod
    def read(number: int, value: Any) -> int:
        picks = np.random.default_rng([8, number]).integers(0, len(value), PICKS)
        return sum(int(value[f"product-{pick}"]) for pick in picks.tolist())


class Scoring(HotObject):
    """A model of small dicts and lists, which pure Python reads all over."""

    default_size = Size(nodes=1, slots=8, cap_mib=2048, keep_mib=400)
    TASKS_A_SLOT = 20

    def make(self) -> dict[str, dict[str, Any]]:
        draw = random.Random(self.size.seed).random
        return {
            f"word-{n}": {"bias": draw(), "weights": [draw() for _ in range(8)], "tags": [f"t{n}"]}
            for n in range(self.size.keep_mib * WORDS_A_MIB)
        }

    @staticmethod
    def read(number: int, value: Any) -> float:
        picks = random.Random(number).choices(range(len(value)), k=min(SCORED_WORDS, len(value)))
        entries = (value[f"word-{pick}"] for pick in picks)
        return math.fsum(e["bias"] + max(e["weights"]) * len(e["tags"]) for e in entries)


class Forest(HotObject):
    """A random forest of scikit-learn's, which the client has fitted and scatters."""

    default_size = Size(nodes=1, slots=8, cap_mib=2048, keep_mib=256)
    imports = (__name__, "sklearn.ensemble")
    TASKS_A_SLOT = 25
    MADE_IN_A_TASK = False

    def make(self) -> Any:
        from sklearn.ensemble import ExtraTreesRegressor

        rows = self.size.keep_mib * LEAVES_A_MIB // TREES
        samples = np.random.default_rng([self.size.seed, 9]).random((rows, FEATURES + 1))
        forest = ExtraTreesRegressor(TREES, random_state=self.size.seed % 2**32)
        return forest.fit(samples[:, 1:], samples[:, 0])

    @staticmethod
    def read(number: int, value: Any) -> float:
        return float(value.predict(np.random.default_rng(number).random((PICKS, FEATURES))).sum())

    def prepare(self, connect: Connect) -> None:
        self.fitted = self.make()

    def share(self, client: Client) -> Any:
        return client.scatter([self.fitted])[0]
