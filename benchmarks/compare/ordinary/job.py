"""What the ordinary jobs share: a small cluster, input files, and an answer that is numbers."""

from __future__ import annotations

import json
from abc import abstractmethod
from pathlib import Path
from typing import Any

import dask.base
import numpy as np

from benchmarks.compare.realistic.job import CollectionJob
from slackwater.bench.workload import Connect, Size

LIBRARIES = ("dask.array", "dask.bag", "dask.dataframe", "pyarrow.parquet")
compute: Any = dask.base.compute  # which has no types


class OrdinaryJob(CollectionJob):
    """Classes and functions that are defined within `script` travel by value, as a notebook's."""

    default_size = Size(nodes=2, slots=2, cap_mib=2048)
    files = 0

    @abstractmethod
    def script(self) -> list[Any]:
        """The user's program. Returns numbers, or arrays or frames of them."""

    def write(self, stem: Path, number: int) -> None:
        """Writes one of its `files`."""
        raise NotImplementedError

    @property
    def folder(self) -> Path:
        name = f"{type(self).__name__}-{self.size.seed}-{self.size.scale:g}"
        return Path(self.size.data, "ordinary", name)

    def rng(self, number: int) -> np.random.Generator:
        return np.random.default_rng([self.size.seed, number])

    def prepare(self, connect: Connect) -> None:
        self._write_files()
        super().prepare(connect)

    def reference(self) -> str:
        self._write_files()
        return super().reference()

    def compute(self) -> bytes:
        numbers = np.concatenate([np.asarray(each, float).ravel() for each in self.script()])
        return json.dumps(numbers.tolist()).encode()

    def answer(self) -> str:
        return self.compute().decode()

    def agrees(self, answer: str, expected: str) -> bool:
        """Dask's shuffle adds floats up in the order of their arrival."""
        got, wanted = json.loads(answer), json.loads(expected)
        return len(got) == len(wanted) and np.allclose(got, wanted, 1e-9, 1e-9, equal_nan=True)

    def _write_files(self) -> None:
        if self.files and not self.folder.exists():
            (draft := Path(f"{self.folder}.unfinished")).mkdir(parents=True, exist_ok=True)
            for number in range(self.files):
                self.write(draft / f"{number:04}", number)
            draft.rename(self.folder)
