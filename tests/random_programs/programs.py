"""A program is lines of Python, each of which makes an input, binds a name or sees an answer.

It is written a line at a time on one machine, in a process that never imports Slackwater. So each
line can suit the types of those before it, and a line that Dask itself can't run is left out.
"""

import contextlib
import os
import random
import re
import time
import warnings
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

import dask
from dask.tokenize import tokenize
from fsspec import AbstractFileSystem

from tests.random_programs import arrays, frames, functions

KINDS = {
    "frames": frames.write,
    "joins": frames.write_joins,
    "rows": frames.write_rows,
    "files": frames.write_files,
    "sinks": frames.write_sinks,
    "groups": frames.write_groups,
    "sorts": frames.write_sorts,
    "arrays": arrays.write,
    "xarray": arrays.write_xarray,
}
_EDITS = {"True": "False", "False": "True", "sum": "max", "mean": "min", "left": "inner"}
_EDITS |= {"inner": "left", "k": "j", " + ": " - ", " - ": " + ", " > ": " < ", "first": "last"}
_EDITABLE = re.compile(r"\b(\d{1,2}|" + "|".join(map(re.escape, _EDITS)) + r")\b")
PRELUDE = """
import dask, dask.array as da, dask.dataframe as dd, numpy as np, pandas as pd, xarray as xr
from tests.random_programs.odd_inputs import write_csv, write_json, write_parquet
from tests.random_programs.functions import *
from tests.random_programs.inputs import cube, table, write_dataset, write_table, write_zarr
"""


@dataclass(frozen=True)
class Place:
    """Where a program's files are: a folder, or a prefix in S3 with its `storage_options`."""

    root: str
    storage: dict | None = None


@dataclass
class Outcome:
    line: str
    seen: list = field(default_factory=list)
    error: Exception | None = None
    seconds: float = 0


class Interpreter:
    def __init__(self, place, side):
        self.names = {"IN": f"{place.root}/in", "OUT": f"{place.root}/{side}", "SO": place.storage}
        self.names["__name__"] = "__main__"
        exec(PRELUDE, self.names)

    def run(self, line):
        outcome, start = Outcome(line), time.monotonic()
        self.names["see"] = outcome.seen.append
        try:
            with warnings.catch_warnings(action="ignore"):
                exec(line, self.names)
        except Exception as error:
            outcome.error = error
        outcome.seconds = time.monotonic() - start
        return outcome


class Writer(random.Random):
    """Random choices, and the lines so far. `size` is "small", "wide" or "large"."""

    def __new__(cls, *_):
        return super().__new__(cls)

    def __init__(self, seed, size, place):
        super().__init__(seed)
        self.size, self.place, self.outcomes, self.count = size, place, [], 0
        self.interpreter, self.may_sort = Interpreter(place, "wanted"), True
        self.names = self.interpreter.names
        if not place.storage:
            Path(self.names["IN"]).mkdir(parents=True, exist_ok=True)

    def chance(self, share):
        return self.random() < share

    def one(self, *choices):
        return self.choice(choices)

    def some(self, choices, most=3):
        return self.sample(list(choices), min(self.randint(1, most), len(choices)))

    def options(self, share=0.25, **choices):
        """Some keywords, each with one of its values, as text that follows an argument."""
        chosen = {name: self.choice(each) for name, each in choices.items() if self.chance(share)}
        return "".join(f", {name}={value!r}" for name, value in chosen.items())

    def name(self, prefix):
        self.count += 1
        return f"{prefix}{self.count}"

    def add(self, line, check=""):
        """Keeps the line if it runs, and then `check` does."""
        if not self.may_sort and re.search(r"\bf\d+\.(sort_values|set_index)\(", line):
            return False
        outcome = self.interpreter.run(line)
        if outcome.error or self.interpreter.run(check).error:
            return False
        self.outcomes.append(outcome)
        return True

    def bind(self, prefix, text, check=""):
        name = self.name(prefix)
        return name if self.add(f"{name} = {text}", check.format(name)) else None


@contextlib.contextmanager
def _one_machine():
    os.environ[functions.COPIES] = "1"
    with dask.config.set({"dataframe.shuffle.method": "tasks"}, scheduler="sync"):
        yield


def write(kind, seed, size, place):
    """A new program's outcomes on one machine."""
    writer = Writer(f"{kind} {seed} {size}", size, place)
    with _one_machine(), settings():
        KINDS[kind](writer)
    return writer.outcomes


def write_with_edits(kind, seed, size, place):
    """It is followed by three copies, in each of which one step has another number or word."""
    writer = Writer(f"{kind} {seed} {size}", size, place)
    with _one_machine(), settings():
        KINDS[kind](writer)
        lines = [each.line for each in writer.outcomes if not each.line.startswith("write_")]
        spots = [(at, each) for at, line in enumerate(lines) for each in _EDITABLE.finditer(line)]
        for at, spot in writer.sample(spots, min(len(spots), 3)):
            new = str(int(spot[0]) + 1) if spot[0].isdigit() else _EDITS[spot[0]]
            edited = lines[at][: spot.start()] + new + lines[at][spot.end() :]
            for line in (*lines[:at], edited, *lines[at + 1 :]):
                writer.add(line.replace("OUT + '/", f"OUT + '/{at}-{spot.start()}"))
    return writer.outcomes


def rerun(lines, place):
    """A given program's outcomes on one machine, without the lines that fail there."""
    writer = Writer(0, "", place)
    with _one_machine(), settings():
        for line in lines:
            writer.add(line)
    return writer.outcomes


@contextlib.contextmanager
def settings():
    """Undoes those that a program changes.

    A sort's divisions are sampled with a hash of the frame's history, in which fsspec puts the
    process's id, and `read_json` a random name. Those are left out, so that two processes agree.
    """
    token = property(lambda fs: tokenize(fs.to_json()))
    with (
        dask.config.set({"dataframe.convert-string": None}, delayed_pure=True),
        mock.patch.object(AbstractFileSystem, "_fs_token", token),
    ):
        yield
