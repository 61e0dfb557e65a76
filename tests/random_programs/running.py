"""Runs programs on one machine and on the default client, and says where they differ."""

import ast
import importlib
import multiprocessing
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext

import dask

from tests.random_programs import programs
from tests.random_programs.comparing import difference

# With these, and a cap of 1 GiB, small inputs take the ways that are meant for large ones.
LOWERED = """
dask_compat.batches.sizes.MOST_WHOLE=8e-6 dask_compat.batches.sizes.BATCH=15e-6
dask_compat.batches.sizes.BUCKET=30e-6 dask_compat.batches.sizes.MOST_HELD=20e-6
dask_compat.batches.arrays.LEAST_LARGE=0 dask_compat.batches.arrays.MOST_WHOLE=2e-6
dask_compat.batches.arrays.PIECE=1.5e-6 task.execution.UNLOADED_SHARE=0
dask_compat.expansion.folded.LEAST_FOLDED=2 dask_compat.expansion.culling.LEAST_BLOCKS=1
graph.moulds.LONGEST_PLAIN=0 dask_compat.reading.planning.MOST_HASHED=1
dask_compat.lookups.series.LEAST_VALUES=1 exchange.matching.LEAST_ROWS=0 exchange.index.FEW_KEYS=2
dask_compat.lookups.sifting.LEAST_UNSIFTED=1 dask_compat.lookups.sifting.LEAST_RATIO=1
exchange.encodings.LEAST_ROWS=1 exchange.encodings.LEAST_IN_A_PIECE=0
exchange.grouping.LEAST_ROWS=1 exchange.grouping.LEAST_GROUPS=1
dask_compat.batches.parts.LEAST_FREED=0
dask_compat.exchanges.files.LEAST_APART=0 dask_compat.batches.shuffles.LEAST_LARGE=0
"""


def one_machine():
    """A process for `programs.write` and `programs.rerun`, in which Dask is as it was installed."""
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))


def change(constants, assign=setattr):
    """Takes such as "objects.ranges.PIECE=99", so that small inputs go where large ones would."""
    importlib.import_module("dask.dataframe")
    for each in constants:
        name, value = each.split("=")
        module, name = f"slackwater.{name}".rsplit(".", 1)
        getattr(importlib.import_module(module), name)
        assign(sys.modules[module], name, ast.literal_eval(value))


def faults(wanted, place, is_cached=False):
    """Yields each outcome on the cluster, with what is wrong with it or None."""
    interpreter = programs.Interpreter(place, "got")
    with programs.settings(), dask.annotate(cache=True) if is_cached else nullcontext():
        for right in wanted:
            if right.line.startswith("write_"):
                continue
            got = interpreter.run(right.line)
            if got.error:
                yield got, f"{type(got.error).__name__}: {got.error}"
            else:
                yield got, difference(got.seen, right.seen)


def smaller(lines):
    """Programs with a line left out, or with a step that does nothing."""
    for at in reversed(range(len(lines))):
        yield lines[:at] + lines[at + 1 :]
        name, _, text = lines[at].partition(" = ")
        for source in dict.fromkeys(re.findall(r"\b[fx]\d+\b", text)):
            if source != text:
                yield [*lines[:at], f"{name} = {source}", *lines[at + 1 :]]
