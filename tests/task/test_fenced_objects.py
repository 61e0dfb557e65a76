"""Ways to read and write objects in S3, under the fence on second runs."""

import os
import uuid
from functools import partial

import pandas as pd
import pytest

from tests.libraries.s3 import S3
from tests.task.test_fence import arrows, first_run, is_stopped, put_with_s3fs, worker

__all__ = ["worker"]

PATH = "bucket/out/part"


@pytest.fixture
def store():
    with S3() as store:
        yield store


@pytest.mark.parametrize(
    "reader", ["pandas", "filtered", "fragment", "batches", "scanner", "sorted", "union", "opened"]
)
def test_it_does_not_update_what_arrow_has_scanned_again(worker, store, reader):
    def add(options):
        import pyarrow.dataset as ds

        dataset = ds.dataset(PATH, filesystem=(system := arrows(options)))
        read = {
            "pandas": lambda: pd.read_parquet(PATH, filesystem=system),
            "filtered": lambda: dataset.filter(ds.field("n") > 0).to_table().to_pandas(),
            "fragment": lambda: next(dataset.get_fragments()).to_table().to_pandas(),
            "batches": lambda: next(next(dataset.get_fragments()).to_batches()).to_pandas(),
            "scanner": lambda: ds.Scanner.from_dataset(dataset).to_table().to_pandas(),
            "sorted": lambda: dataset.sort_by("n").to_table().to_pandas(),
            "union": lambda: ds.dataset([dataset]).to_table().to_pandas(),
            "opened": lambda: pd.read_parquet(next(dataset.get_fragments()).open()),
        }
        put_with_s3fs(options, (read[reader]() + 1).to_parquet())

    store.objects["out/part"] = pd.DataFrame({"n": [1]}).to_parquet()
    own = first_run(worker, deed := partial(add, store.options))
    once = store.objects["out/part"]
    assert is_stopped(worker, deed, own) and store.objects["out/part"] == once


def test_arrow_still_scans_a_buffer(worker):
    def read():
        import io

        return pd.read_parquet(io.BytesIO(pd.DataFrame({"n": [1]}).to_parquet())).n.tolist()

    assert worker.run(read) == [1]


def test_arrow_still_scans_a_file_whose_name_is_not_utf_8(worker, tmp_path):
    (folder := tmp_path / "rows").mkdir()
    (folder / os.fsdecode(b"\xe9")).write_bytes(pd.DataFrame({"n": [1]}).to_parquet())
    assert worker.run(lambda: pd.read_parquet(folder).n.tolist()) == [1]


def test_an_object_that_arrow_did_not_find_is_no_source(worker, store):
    def use_cache(options):
        try:
            arrows(options).open_input_file("bucket/cache").close()
        except FileNotFoundError:
            arrows(options).open_output_stream("bucket/cache").close()
        put_with_s3fs(options, b"rows")

    deed = partial(use_cache, store.options)
    assert not is_stopped(worker, deed, first_run(worker, deed))


def test_it_does_not_replace_a_copied_object_whose_name_is_quoted(worker, store):
    def rotate(options):
        import s3fs

        (system := s3fs.S3FileSystem(**options)).cp_file("bucket/day=1", "bucket/backup")
        system.pipe("bucket/day=1", b"new")

    store.objects["day=1"] = b"old"
    deed = partial(rotate, store.options)
    assert is_stopped(worker, deed, first_run(worker, deed)) and store.objects["backup"] == b"old"


def test_it_does_not_back_up_its_own_object_over_the_older_one(worker, store):
    def rotate(options):
        import s3fs

        s3fs.S3FileSystem(**options).cp_file(PATH, f"{PATH}.bak")
        put_with_s3fs(options, b"new")

    store.objects["out/part"] = b"old"
    deed = partial(rotate, store.options)
    is_stopped(worker, deed, first_run(worker, deed))
    assert store.objects == {"out/part": b"new", "out/part.bak": b"old"}


def test_it_does_not_empty_an_object_whose_sources_it_has_removed(worker, store):
    def merge(options):
        import s3fs

        system = s3fs.S3FileSystem(**options)
        found = system.cat(["bucket/in/a"], on_error="omit")
        put_with_s3fs(options, b"".join(found.values()))
        for each in found:
            system.rm_file(each)

    store.objects["in/a"] = b"rows"
    deed = partial(merge, store.options)
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert store.objects == {"out/part": b"rows"}


def test_it_does_not_replace_an_object_that_it_has_copied(worker, store):
    def count(options):
        import s3fs

        (system := s3fs.S3FileSystem(**options)).cp_file(PATH, copy := f"{PATH}.{uuid.uuid4()}")
        put_with_s3fs(options, system.cat(copy) + b"+")

    store.objects["out/part"] = b"rows"
    deed = partial(count, store.options)
    assert is_stopped(worker, deed, first_run(worker, deed))
    assert store.objects["out/part"] == b"rows+"


@pytest.mark.parametrize("way", ["subtree", "file", "folder"])
def test_arrow_does_not_write_over_anothers_object(worker, store, tmp_path, way):
    def put(options):
        from pyarrow import fs

        if way == "subtree":
            fs.SubTreeFileSystem("bucket", arrows(options)).open_output_stream("out/part").close()
        else:
            source, to = (part, PATH) if way == "file" else (part.parent, "bucket/out")
            fs.copy_files(str(source), to, destination_filesystem=arrows(options))

    (tmp_path / "in").mkdir()
    (part := tmp_path / "in" / "part").write_text("head")
    own = first_run(worker, deed := partial(put, store.options))
    store.objects["out/part"] = b"head and rows"
    assert is_stopped(worker, deed, own) and store.objects["out/part"] == b"head and rows"
