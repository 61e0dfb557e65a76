"""Tasks have one name only if they would give one value, however they are keyed and encoded."""

import itertools
import os
import random
from datetime import UTC, datetime, timedelta
from functools import partial
from operator import add, mul, sub
from pathlib import Path

import dask
import dask.array as da
import fsspec
import numpy as np
import pandas as pd
import pytest
from dask.core import flatten
from dask.task_spec import Task, TaskRef
from fsspec.implementations.dirfs import DirFileSystem

from slackwater.client.recall.files import Files
from slackwater.client.recall.modules import Modules
from slackwater.client.recall.names import Namer
from slackwater.dask_compat.reading.blocks import ListedFile
from slackwater.graph import compile_graph
from slackwater.graph.batch import NOTE_VALUE
from tests.libraries.s3 import S3

MODULES = Modules()
VALUES = [
    *(0, 1, 1.0, True, -0.0, 0.0, None, "1", b"1", "a" * 300, "a" * 301, (1,), [1], {1}, ((1,),)),
    *({"a": 1}, {"a": (1,)}, {"a": [1]}, {"b": 1}, {1: "a"}, [[1]], ["1"], slice(1), slice(1, 2)),
    *(np.zeros(2), np.zeros((2, 1)), np.zeros(2, "i8"), np.zeros(9_000), np.zeros(9_001)),
    *("0" * 32, "1" * 32, f"x-{'0' * 32}", np.int64(1), len, str, int),
]


def names_of(graph, keys, modules=MODULES):
    namer, start = Namer(modules, Files(), 0), itertools.count(1, 1 << 20)
    token, outputs = NOTE_VALUE.set(namer.note), {}
    try:
        for batch in compile_graph(graph, keys, lambda _: next(start)).batches():
            namer.name_all(batch)
            outputs |= batch.outputs
    finally:
        NOTE_VALUE.reset(token)
    return [namer.names[outputs[key]].packed() for key in keys]


def describe(*arguments, **named):
    return repr((arguments, named))


def test_each_argument_has_a_name_of_its_own_in_any_order_and_under_any_key():
    def names(order, label):
        graph = {f"{label}-{at}": Task(f"{label}-{at}", describe, VALUES[at]) for at in order}
        return dict(zip(order, names_of(graph, list(graph)), strict=True))

    forwards = names(range(len(VALUES)), "one")
    alone = {at: names([at], "alone")[at] for at in forwards}
    assert len(set(alone.values())) == len(VALUES)
    assert forwards == alone == names(range(len(VALUES))[::-1], "other")


@pytest.mark.parametrize("seed", range(3))
def test_random_graphs_that_share_a_name_share_a_value(seed):
    rng, values = random.Random(seed), {}
    for _ in range(150):
        graph = {}
        for key in map(str, range(rng.randint(1, 4))):
            choices = [1, 2, *map(TaskRef, graph)]
            given = [rng.choice(choices) for _ in range(rng.randint(0, 2))]
            named = {"x": given.pop()} if given and rng.random() < 0.3 else {}
            graph[key] = Task(key, describe, *given, **named)
        for name, value in zip(names_of(graph, [*graph]), dask.get(graph, [*graph]), strict=True):
            assert values.setdefault(name, value) == value
    assert len(values) < 300  # so many were met again


def test_fused_and_folded_blocks_that_share_a_name_share_a_value():
    rng, values, count = random.Random(0), {}, 0
    for _ in range(40):
        arrays = [da.arange(start, start + 40, chunks=2) for start in (0, 7)]
        for _ in range(rng.randint(1, 3)):
            arrays.append(rng.choice([add, sub, mul])(*rng.choices(arrays, k=2)))
        expr = dask.base.collections_to_expr(arrays[-1]).optimize()
        keys, blocks = list(flatten(expr.__dask_keys__())), arrays[-1].compute(scheduler="sync")
        for name, block in zip(names_of(expr, keys), blocks.reshape(-1, 2).tolist(), strict=True):
            assert values.setdefault(name, block) == block
            count += 1
    assert len(values) < count


@pytest.mark.parametrize(
    "given",
    [
        *(str, os.fsencode, Path, np.str_, os.path.basename, os.path.dirname),
        lambda path: "~/" + os.path.basename(path),
        lambda path: path[:-1] + "?",
        lambda path: np.array([path]),
        lambda path: [np.array([path] * 1_000)],
        lambda path: pd.DataFrame({"path": [path]}, dtype="string[pyarrow]"),
        lambda path: pd.Series([path], dtype=object),
        lambda path: partial(os.listdir, os.path.dirname(path)),
        lambda path: lambda: path,
    ],
)
def test_a_changed_file_changes_the_name_in_whatever_form_it_is_given(given, tmp_path, monkeypatch):
    (path := tmp_path / "day").write_text("old")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    graph, modules = {"x": Task("x", describe, given(str(path)))}, Modules()
    before = names_of(graph, ["x"], modules)
    assert names_of(graph, ["x"], modules) == before
    path.write_text("newer")
    assert names_of(graph, ["x"], modules) != before


def test_an_object_is_looked_up_only_through_a_file_system_that_its_task_is_given(monkeypatch):
    s3fs, url = pytest.importorskip("s3fs"), "s3://bucket/tables/rates"
    asked, listed = [], set()

    def name(*arguments):
        return names_of({"x": Task("x", describe, *arguments)}, ["x"])

    with S3() as s3:
        options = s3.options | {"secret": "half/of/secret"}
        system, list_folder = s3fs.S3FileSystem(**options), s3fs.S3FileSystem._lsdir

        def note(self, folder, *args, **kwargs):
            listed.add(folder)
            return list_folder(self, folder, *args, **kwargs)

        monkeypatch.setattr(s3fs.S3FileSystem, "_lsdir", note)
        for arguments in [fsspec.open(url, **options)], [system, url]:
            system.pipe(url, b"old")
            before = name(*arguments)
            assert name(*arguments) == before
            system.pipe(url, b"new")
            assert name(*arguments) != before
        assert listed == {"bucket/tables"}
        s3.before = lambda *request: asked.append(request)
        assert name(url, options) != name(url, options)
        assert not asked


def test_inputs_that_trade_places_change_the_name(tmp_path):
    graph = {"x": Task("x", describe, TaskRef("a"), TaskRef("b"))}
    for name in "ab":
        (tmp_path / name).mkdir()
        (tmp_path / name / "score").write_text(name)
        graph[name] = Task(name, describe, str(tmp_path / name / "score"))
    before = names_of(graph, ["x"])
    aside = (tmp_path / "a").rename(tmp_path / "aside")
    (tmp_path / "b").rename(tmp_path / "a")
    aside.rename(tmp_path / "b")
    assert names_of(graph, ["x"]) != before


def test_a_folder_of_code_and_a_package_that_is_installed_again_count(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    found = set()
    for release in ("1", "22"):
        for name in ("nightly_steps/load.py", "pricing-0.1.dist-info/RECORD"):
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(release)
        found |= {(modules := Modules()).digest("nightly_steps"), modules.packages}
    assert len(found) == 4


def name_of(*arguments):
    return names_of({"x": Task("x", describe, *arguments)}, ["x"])


@pytest.mark.parametrize(
    "given",
    [
        *(str, os.fsencode, "simplecache::".__add__, lambda url: url.replace("s3", "https")),
        lambda url: lambda: url,
        lambda url: {"tables": [url]},
        lambda url: np.array([url]),
        lambda url: pd.Series([url], dtype="string[pyarrow]"),
        lambda url: (url, fsspec.filesystem("file")),
        lambda url: (url, fsspec.open(__file__)),
    ],
)
def test_a_plain_url_is_never_taken_for_unchanged(given):
    argument = given("s3://bucket/rates")
    assert name_of(argument) != name_of(argument)


@pytest.mark.parametrize("text", ["postgresql://host/base", "see s3://bucket/key", "s3://"])
def test_text_that_is_no_files_url_keeps_its_name(text):
    assert name_of(text) == name_of(text)


def test_a_folder_or_a_pattern_counts_on_s3_and_beside_a_reader(tmp_path):
    s3fs = pytest.importorskip("s3fs")
    with S3() as s3:
        system = s3fs.S3FileSystem(**s3.options)
        for number, url in enumerate(["bucket/all", "s3://bucket/all/", "s3://bucket/all/*/1"]):
            system.pipe("bucket/all/may/1", b"old")
            before = name_of(system, url)
            assert name_of(system, url) == before
            system.pipe("bucket/all/may/1", bytes([number]))
            assert name_of(system, url) != before
    before = name_of(fsspec.open(__file__), str(tmp_path))
    (tmp_path / "new").write_text("rates")
    assert name_of(fsspec.open(__file__), str(tmp_path)) != before


def test_a_file_system_counts_beside_a_listed_reader_and_under_a_folder():
    s3fs = pytest.importorskip("s3fs")
    from pyarrow.fs import LocalFileSystem, SubTreeFileSystem

    with S3() as s3:
        system = s3fs.S3FileSystem(**s3.options)
        system.pipe("bucket/day", b"1")
        read = ListedFile(system, "bucket/day", 1, "tag")
        folder = DirFileSystem("bucket/in", target_protocol="s3", target_options=s3.options)
        for number, given in enumerate([(read, system, "bucket/in/rates"), (folder, "rates")]):
            system.pipe("bucket/in/rates", b"old")
            before = name_of(*given)
            assert name_of(*given) == before
            system.pipe("bucket/in/rates", bytes([number]))
            assert name_of(*given) != before
    arrows = SubTreeFileSystem("/tables", LocalFileSystem())
    assert name_of(arrows, "rates") != name_of(arrows, "rates")


class Vault(fsspec.AbstractFileSystem):
    protocol, asked = "vault", []

    def ls(self, path, **_):
        self.asked.append(path)
        return [{"name": "tables/rates", "type": "file", "size": 1, "mtime": 1}]


@pytest.mark.parametrize("minutes", [0, 16])
def test_a_time_in_seconds_is_a_version_only_once_it_is_well_past(minutes, monkeypatch):
    made = datetime.now(UTC) - timedelta(minutes=minutes)
    listing = [{"name": "tables/rates", "type": "file", "size": 1, "mtime": made}]
    monkeypatch.setattr(Vault, "ls", lambda *_, **__: listing)
    assert (name_of(Vault(), "tables/rates") == name_of(Vault(), "tables/rates")) == bool(minutes)


def test_no_option_of_a_file_system_is_looked_up():
    system = Vault(secret="half/of/secret", more={"hosts": ["https://vault.invalid/v1"]})
    assert name_of(system, "tables/rates") == name_of(system, "tables/rates")
    assert set(Vault.asked) == {"tables"}
