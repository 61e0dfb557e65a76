"""A change that a task makes to a plugin is noticed wherever it is kept."""

import gzip
import io
import logging.handlers
import sqlite3
import threading
from importlib.machinery import ModuleSpec
from types import ModuleType, SimpleNamespace

import numpy as np
import pytest

from slackwater.task.plugins import rows
from slackwater.task.plugins.rows import Rows


@pytest.fixture(autouse=True)
def modules(monkeypatch):
    monkeypatch.setattr(rows, "users_modules", lambda: found)
    monkeypatch.setattr(logging, "_handlerList", [])
    monkeypatch.setattr(logging.getLogger("audit"), "handlers", [])
    monkeypatch.setattr(logging.getLogger("audit"), "propagate", False)
    return (found := [])


def is_noticed(thing, use):
    watched = Rows(SimpleNamespace(thing=thing), None, list)
    use(thing)
    return watched.may_have_changed()


class Writer:
    def __init__(self, _):
        self.write_cache = []


def avro(folder):
    from fastavro.write import Writer

    return Writer(open(f"{folder}/rows", "wb"), "int")


def metrics(_):
    from prometheus_client import CollectorRegistry, Counter

    Counter("rows", "", registry=(registry := CollectorRegistry()))
    return registry


def logger(_):
    (log := logging.getLogger("audit")).addHandler(logging.handlers.MemoryHandler(100))
    return log


def database(path):
    return sqlite3.connect(path).execute("create table rows(row)").connection


def frame(_):
    import pandas

    return pandas.DataFrame({"count": [0, 0]})


def sketch(_):
    import xxhash

    return xxhash.xxh64()


def insert(database):
    return database.execute("insert into rows values(1)")


GATHERERS = {
    "named as a cache": (Writer, lambda it: it.write_cache.append(1)),
    "compressed": (lambda at: gzip.open(at / "rows", "wt"), lambda it: it.write("a")),  # noqa: SIM115
    "count": (lambda _: {"rows": 0}, lambda it: it.update(rows=1)),
    "large list": (lambda _: [0] * 30_000, lambda it: it.__setitem__(-1, 1)),
    "nested": (
        lambda _: {"a": {"b": {"c": [io.StringIO()]}}},
        lambda it: it["a"]["b"]["c"][0].write("a"),
    ),
    "avro": (avro, lambda it: it.write(1)),
    "metrics": (metrics, lambda it: it._names_to_collectors["rows"].inc()),
    "logger": (logger, lambda it: it.warning("row")),
    "uncommitted": (lambda folder: database(f"{folder}/db"), insert),
    "in memory": (lambda _: database(":memory:"), lambda it: insert(it).connection.commit()),
    "frame": (frame, lambda it: it.iloc.__setitem__((0, 0), 1)),
    "array": (lambda _: np.zeros(4), lambda it: it.fill(1)),
    "large array": (lambda _: np.zeros(1 << 20), lambda it: it.fill(1)),
    "native": (sketch, lambda it: it.update(b"row")),
}


@pytest.mark.parametrize("way", GATHERERS)
def test_a_row_is_noticed(tmp_path, way):
    make, use = GATHERERS[way]
    assert is_noticed(make(tmp_path), use)


def engine(folder):
    import sqlalchemy

    return sqlalchemy.create_engine(f"sqlite:///{folder}/db")


def log_file(folder):
    (log := logging.getLogger("audit")).addHandler(logging.FileHandler(f"{folder}/log"))
    return log


HARMLESS = {
    "pool": (engine, lambda it: it.connect().exec_driver_sql("select 1").all()),
    "log": (log_file, lambda it: it.warning("row")),
    "file": (lambda at: (at / "rows").open("w"), lambda it: it.write("row")),
    "lock": (lambda _: threading.Lock(), lambda it: it.acquire()),
    "read": (Writer, lambda it: len(it.write_cache)),
}


@pytest.mark.parametrize("way", HARMLESS)
def test_a_use_that_leaves_no_rows_is_not(tmp_path, way):
    make, use = HARMLESS[way]
    assert not is_noticed(make(tmp_path), use)


def test_rows_in_a_modules_own_buffer_count(modules):
    modules.append(tracking := ModuleType("tracking"))
    tracking.buffer, tracking.__spec__ = [], ModuleSpec("tracking", None)
    assert not is_noticed(None, str)
    assert is_noticed(None, tracking.buffer.append)
