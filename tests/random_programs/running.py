"""Runs programs on one machine and on the default client, and says where they differ."""

import ast
import importlib
import multiprocessing
import re
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.random_programs import programs
from tests.random_programs.comparing import difference


def one_machine():
    """A process for `programs.write` and `programs.rerun`, in which Dask is as it was installed."""
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))


def change(constants):
    """Takes such as "objects.ranges.PIECE=99", so that small inputs go where large ones would."""
    importlib.import_module("dask.dataframe")
    for each in constants:
        name, value = each.split("=")
        module, name = f"slackwater.{name}".rsplit(".", 1)
        getattr(importlib.import_module(module), name)
        setattr(sys.modules[module], name, ast.literal_eval(value))


def faults(wanted, place):
    """Yields each outcome on the cluster, with what is wrong with it or None."""
    interpreter = programs.Interpreter(place, "got")
    with programs.settings():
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
