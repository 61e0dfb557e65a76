"""A second run changes no older object in S3, and a replay makes no new one."""

import os
import subprocess
import sys
import uuid
from functools import partial

import pandas as pd
import pytest
from task.second_runs import STOPPED, first_run, new_process, second_run, worker

from slackwater.protocol.base import Cause, Fence
from tests.libraries.s3 import S3

__all__ = ["worker"]

PATH = "bucket/out/part"


@pytest.fixture
def store():
    with S3() as store:
        store.objects["out/part"] = b"rows"
        yield store


def contents(store):
    return lambda: (store.objects.copy(), len(store.commits), len(store.uploads))


def s3fs(options):
    import s3fs

    return s3fs.S3FileSystem(**options)


def arrows(options):
    from pyarrow.fs import S3FileSystem

    url = options["endpoint_url"]
    return S3FileSystem(access_key="a", secret_key="b", region="us-east-1", endpoint_override=url)


def in_parts(options):
    with s3fs(options).open(PATH, "wb", block_size=5 << 20) as file:
        file.write(bytes(6 << 20)), file.write(b"end")


def rotate(options):
    s3fs(options).cp_file(PATH, f"{PATH}=old"), s3fs(options).pipe(PATH, b"new")


def through_subtree(options):
    from pyarrow import fs

    fs.SubTreeFileSystem("bucket", arrows(options)).open_output_stream("out/part").close()


def copy_files(source, to, options):
    from pyarrow import fs

    fs.copy_files(source, to, destination_filesystem=arrows(options))


def as_parquet(path, options, **settings):
    pd.DataFrame({"n": [1], "m": [2]}).to_parquet(path, filesystem=arrows(options), **settings)


WRITES = {
    "put": lambda options: s3fs(options).pipe(PATH, b"head") and None,
    "update": lambda options: s3fs(options).pipe(PATH, s3fs(options).cat(PATH) + b"+") and None,
    "parts": in_parts,
    "rotate": rotate,
    "arrow": partial(as_parquet, PATH),
    "dataset": partial(as_parquet, "bucket/out", partition_cols=["n"]),
    "subtree": through_subtree,
    "file": partial(copy_files, os.__file__, PATH),
    "folder": partial(copy_files, os.path.dirname(uuid.__file__) + "/sqlite3", "bucket/out"),
}
REMOVALS = {
    "rm": lambda options: s3fs(options).rm_file(PATH),
    "clear": lambda options: arrows(options).delete_dir_contents("bucket/out"),
    "move": lambda options: arrows(options).move(PATH, "bucket/done"),
}


@pytest.mark.parametrize("name", WRITES)
def test_a_replay_uploads_nothing(worker, store, name):
    assert first_run(worker, deed := partial(WRITES[name], store.options)) == (None, Fence.REPLAY)
    assert not worker.end.sent
    store.objects.clear(), store.objects.update({"out/part": b"later"})
    assert second_run(deed, Fence.REPLAY, contents(store)) is None


@pytest.mark.parametrize("name", WRITES)
def test_any_other_second_run_is_stopped_before_it_replaces_an_object(store, name):
    deed = partial(WRITES[name], store.options)
    assert second_run(deed, Fence.ON, lambda: store.objects["out/part"]) == STOPPED


@pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY])
@pytest.mark.parametrize("name", REMOVALS)
def test_it_is_stopped_before_it_removes_an_object(store, name, fence):
    assert second_run(partial(REMOVALS[name], store.options), fence, contents(store)) == STOPPED


def test_it_may_use_an_object_that_it_removes_again(worker, store):
    def stage(options):
        (system := s3fs(options)).pipe(path := f"bucket/{uuid.uuid4()}", b"rows")
        return system.cat(path), system.rm_file(path)

    value, fence = first_run(worker, deed := partial(stage, store.options))
    assert second_run(deed, fence, store.objects.copy) == value


@pytest.mark.parametrize(("repeats", "cause"), [(True, Cause.LOST), (False, Cause.RAISED)])
def test_one_that_misses_its_upload_is_lost_unless_it_never_finished(store, repeats, cause):
    def publish(options=store.options):
        import s3fs

        (system := s3fs.S3FileSystem(**options)).pipe("bucket/draft", b"new")
        system.mv("bucket/draft", "bucket/out/part")

    with new_process() as process:
        process.run(publish, fence=Fence.REPLAY, repeats=repeats)
    assert process.end.failure.cause is cause and "FileNotFoundError" in process.end.failure.text
    assert store.objects == {"out/part": b"rows"}


def test_what_its_program_sends_is_repeated_but_its_first_run_says_so(worker, store):
    url = f"{store.options['endpoint_url']}/{PATH}"
    line = f"from urllib.request import *; urlopen(Request({url!r}, method='DELETE'))"
    _, fence = first_run(worker, deed := partial(subprocess.call, [sys.executable, "-c", line]))
    assert worker.end.sent
    store.objects["out/part"] = b"later"
    assert second_run(deed, fence, int) == 0 and not store.objects


def test_arrow_still_scans_a_buffer(worker):
    def read():
        import io

        return pd.read_parquet(io.BytesIO(pd.DataFrame({"n": [1]}).to_parquet())).n.tolist()

    assert worker.run(read) == [1]


def test_arrow_still_scans_a_file_whose_name_is_not_utf_8(worker, tmp_path):
    (folder := tmp_path / "rows").mkdir()
    (folder / os.fsdecode(b"\xe9")).write_bytes(pd.DataFrame({"n": [1]}).to_parquet())
    assert worker.run(lambda: pd.read_parquet(folder).n.tolist()) == [1]


@pytest.mark.parametrize("condition", [{"IfNoneMatch": "*"}, {"IfMatch": '"tag"'}])
def test_a_replay_is_stopped_at_a_conditional_write(store, condition):
    def guard(options):
        s3fs(options).call_s3("put_object", Bucket="bucket", Key="paid", Body=b"", **condition)

    assert second_run(partial(guard, store.options), Fence.REPLAY, contents(store)) == STOPPED


@pytest.mark.parametrize("is_arrow", [False, True])
def test_two_servers_objects_of_one_name_are_two(worker, store, is_arrow):
    def publish(staging, real):
        for options in staging, real:
            if is_arrow:
                arrows(options).open_output_stream(PATH).close()
            else:
                s3fs(options).pipe(PATH, b"first")
        s3fs(staging).rm_file(PATH)

    with S3() as staging:
        deed = partial(publish, staging.options, store.options)
        assert first_run(worker, deed) == (None, Fence.REPLAY)
