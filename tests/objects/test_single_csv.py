"""An append to an object adds all of its rows and returns, or adds none and raises."""

import gc

import dask
import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater.dask_compat.writing.stages import Stage

pytestmark = pytest.mark.usefixtures("small")
SIZES = pytest.mark.parametrize("size", [0, 10, 5000], ids=["empty", "fetched", "copied"])


def append(fs, key="all.csv"):
    stage = Stage(fs, f"bucket/{key}", "token")
    stage.note("0", "new")
    stage.append(1)


def hitting(method, key, fault):
    return lambda asked: fault if asked.command == method and asked.key.endswith(key) else None


@SIZES
@pytest.mark.parametrize("key", ["all.csv", "report[1]/all.csv"])
def test_an_append_keeps_the_old_bytes(store, fs, size, key):
    store.objects[key] = old = b"o" * size
    append(fs, key)
    assert store.objects[key] == old + b"new" and not store.uploads


@pytest.mark.parametrize(("method", "size"), [("GET", 10), ("PUT", 10), ("PUT", 5000)])
def test_a_failed_append_leaves_the_old_bytes(store, fs, method, size):
    store.objects["all.csv"], store.fault = b"o" * size, hitting(method, "all.csv", 403)
    with pytest.raises(PermissionError):
        append(fs)
    gc.collect()
    assert store.objects["all.csv"] == b"o" * size and not store.uploads


@SIZES
def test_an_append_whose_answer_is_lost_returns(store, fs, size):
    def lose(asked):
        is_commit = asked.command == ("POST" if size == 5000 else "PUT")
        if asked.key == "all.csv" and is_commit and "uploads" not in asked.query:
            return 403 if store.objects["all.csv"].endswith(b"new") else "mute"

    store.objects["all.csv"], store.fault = b"o" * size, lose
    append(fs)
    assert store.objects["all.csv"] == b"o" * size + b"new"


def test_an_append_whose_last_note_fails_returns_and_is_not_repeated(store, fs):
    store.fault = hitting("PUT", "/done", 403)
    append(fs)
    store.fault = lambda _: None
    append(fs)
    assert store.objects["all.csv"] == b"new"


def deliver(client, store, key, partitions, **options):
    with dask.config.set(scheduler=client):
        rows = dd.from_pandas(pd.DataFrame({"n": range(4)}), partitions)
        given = {"single_file": True, "index": False, "storage_options": store.options}
        rows.to_csv(f"s3://bucket/{key}", **given, **options)
    assert store.objects[key] == b"n\n0\n1\n2\n3\n"


def test_parts_are_removed_from_a_folder_with_brackets(client, store):
    deliver(client, store, "report[2027]/all.csv", 2)
    assert len(store.objects) == 1


@pytest.mark.parametrize("partitions", [1, 2])
def test_one_file_needs_no_right_to_list_and_one_partition_none_to_read(client, store, partitions):
    def refuse(asked):
        is_listing = asked.command == "GET" and not asked.key
        is_read = asked.command in ("GET", "HEAD") and asked.key
        return 403 if is_listing or (is_read and partitions == 1) else None

    store.fault = refuse
    deliver(client, store, "t/all.csv", partitions)
    assert len(store.objects) == 1


@pytest.mark.filterwarnings("ignore:.*its parts are still")
def test_an_append_returns_though_its_parts_cannot_be_removed(client, store):
    store.fault = lambda asked: 400 if "delete" in asked.query else None
    deliver(client, store, "all.csv", 2, mode="a")
