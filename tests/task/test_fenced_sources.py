"""A second run may rewrite its files only while what they were made from is as it was."""

import logging.handlers
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import cloudpickle
import pytest

from slackwater.protocol.own_files import BUILT_ON, lent_by, split_origins
from tests.task.test_fence import attributes, first_run, is_stopped, worker
from tests.task.test_fenced_databases import open_bug, sqlite

__all__ = ["attributes", "worker"]


@pytest.fixture(autouse=True)
def _sent_by_value():
    modules = sys.modules[__name__], sys.modules[sqlite.__module__]
    for each in modules:
        cloudpickle.register_pickle_by_value(each)
    yield
    for each in modules:
        cloudpickle.unregister_pickle_by_value(each)


@pytest.fixture
def inbox(tmp_path):
    (inbox := tmp_path / "inbox").mkdir()
    for name in "ab":
        (inbox / name).write_text(name)
    return inbox


def merge(inbox, path, removes=False):
    parts = sorted(inbox.iterdir())
    with path.open("w") as file:
        file.writelines(each.read_text() for each in parts)
    for each in parts if removes else ():
        each.unlink()


@pytest.mark.parametrize("later", ["nothing", "removed", "changed", "removed by itself"])
@pytest.mark.usefixtures("attributes")
def test_it_does_not_rewrite_a_file_whose_sources_have_changed(worker, inbox, later):
    deed = partial(merge, inbox, path := inbox.with_name("all"), later == "removed by itself")
    os.utime(inbox / "a", (1, 1))
    own = first_run(worker, deed)
    if later == "removed":
        (inbox / "a").unlink()
    elif later == "changed":
        (inbox / "a").write_text("c")
    assert is_stopped(worker, deed, own + BUILT_ON) == (later != "nothing")
    assert path.read_text() == "ab"


def test_it_does_not_write_over_its_backup_of_a_file_that_it_then_replaced(worker, inbox):
    def update():
        shutil.copy(inbox / "a", inbox / "backup"), (inbox / "a").write_text("new")

    assert is_stopped(worker, update, first_run(worker, update))
    assert (inbox / "backup").read_text() == "a"


@pytest.mark.parametrize("is_repeatable", [False, True])
@pytest.mark.usefixtures("attributes")
def test_it_may_rewrite_a_file_whose_source_has_been_made_again(worker, inbox, is_repeatable):
    made = first_run(worker, make := partial((inbox / "c").write_text, "c"))
    own = first_run(worker, deed := partial(merge, inbox, inbox.with_name("all")))
    if is_repeatable:
        own += lent_by([first_run(worker, make)])
    else:
        assert not is_stopped(worker, make, made)
    assert not is_stopped(worker, deed, own)


def test_it_does_not_rewrite_a_file_whose_source_it_has_emptied(worker, inbox):
    def drain():
        merge(inbox, inbox.with_name("all")), os.truncate(inbox / "a", 0)

    assert is_stopped(worker, drain, first_run(worker, drain))
    assert inbox.with_name("all").read_text() == "ab"


def test_a_disk_where_it_left_nothing_may_be_another_machines(worker, inbox):
    def use_scratch():
        merge(inbox, scratch := inbox.with_name("scratch")), scratch.unlink()

    assert split_origins(first_run(worker, lambda: (use_scratch(), os.system(""))))[1] == b""


def test_it_does_not_add_again_to_a_parquet_file_that_it_created(worker, tmp_path):
    def add():
        import pandas as pd

        old = [pd.read_parquet(path)] if (path := tmp_path / "rows").exists() else []
        pd.concat([*old, pd.DataFrame({"n": [1]})]).to_parquet(path)

    assert is_stopped(worker, add, first_run(worker, add))


def test_a_log_that_it_rotates_is_no_source(worker, tmp_path):
    (path := tmp_path / "log").write_text("first\n")

    def write():
        handler = logging.handlers.RotatingFileHandler(path, backupCount=1)
        handler.doRollover(), handler.close()
        (tmp_path / "out").write_text("rows")

    assert not is_stopped(worker, write, first_run(worker, write))


def test_it_does_not_replace_a_file_that_it_read_while_open_for_writing(worker, tmp_path):
    def update():
        [(number,)] = sqlite(path, "select * from t")
        path.unlink()
        sqlite(path, f"create table t as select {number + 1}")

    sqlite(path := tmp_path / "rows.db", "create table t as select 0")
    assert is_stopped(worker, update, first_run(worker, update))
    assert sqlite(path, "select * from t") == [(1,)]


@pytest.mark.parametrize("reads", [False, True])
def test_it_may_replace_an_older_hdf5_file_unless_it_read_that(worker, tmp_path, reads):
    pytest.importorskip("h5py")

    def save(reads):
        import h5py

        if reads:
            h5py.File(tmp_path / "rows.h5", "r+").close()
        h5py.File(tmp_path / "rows.h5", "w").close()

    first_run(worker, partial(save, False))
    deed = partial(save, reads)
    assert is_stopped(worker, deed, first_run(worker, deed)) == reads


def test_only_an_index_of_fsspecs_is_free_for_being_named_cache(worker, inbox):
    def read(name):
        import fsspec

        options = {"target_protocol": "file", "cache_storage": str(inbox.with_name("copies"))}
        fsspec.filesystem("filecache", **options).cat(str(inbox / name))

    first_run(worker, partial(read, "a"))
    assert not is_stopped(worker, partial(read, "b"))
    (inbox / "cache").write_text("later")
    assert is_stopped(worker, partial((inbox / "cache").write_text, "first"))


@open_bug("fence-misses-some-changes")
def test_it_does_not_bring_back_a_file_that_another_has_removed(worker, tmp_path):
    own = first_run(worker, deed := partial((chunk := tmp_path / "chunk").write_text, "5"))
    chunk.unlink()  # as Zarr does, to set it to the fill value
    is_stopped(worker, deed, own + BUILT_ON)
    assert not chunk.exists()


@open_bug("fence-misses-some-changes")
def test_it_does_not_empty_a_file_whose_source_was_a_link(worker, inbox, tmp_path):
    (inbox / "a").rename(tmp_path / "a"), (inbox / "a").symlink_to(tmp_path / "a")
    own = first_run(worker, deed := partial(merge, inbox, path := tmp_path / "all"))
    (inbox / "a").unlink()
    is_stopped(worker, deed, own + BUILT_ON)
    assert path.read_text() == "ab"


@open_bug("fence-misses-some-changes")
@pytest.mark.usefixtures("attributes")
def test_it_sees_a_change_to_a_source_that_a_second_run_once_wrote(worker, inbox):
    make = partial((inbox / "c").write_text, "c")
    is_stopped(worker, make, first_run(worker, make))
    os.utime(inbox / "c", (1, 1))
    own = first_run(worker, deed := partial(merge, inbox, path := inbox.with_name("all")))
    (inbox / "c").write_text("d")
    is_stopped(worker, deed, own + BUILT_ON)
    assert path.read_text() == "abc"


@open_bug("fence-stops-rewrites-from-equal-sources")
@pytest.mark.usefixtures("attributes")
def test_it_may_rewrite_a_file_whose_source_was_written_again_alike(worker, inbox):
    os.utime(inbox / "a", (1, 1))
    own = first_run(worker, deed := partial(merge, inbox, inbox.with_name("all")))
    (inbox / "a").write_text("a")  # as a `repeatable` task further upstream does
    assert not is_stopped(worker, deed, own)


@pytest.mark.parametrize("mode", ["w", "a"])
def test_it_cuts_no_file_short_for_a_status_that_another_has_changed(worker, tmp_path, mode):
    """A log that it only adds to is no obstacle."""

    def export():
        with (tmp_path / "out").open("w") as out:
            with (tmp_path / "status").open(mode) as status:
                status.write("begun")
            out.write("rows")

    own = first_run(worker, export)
    (tmp_path / "status").write_text("all done")
    assert is_stopped(worker, export, own) == (mode == "w")
    assert (tmp_path / "out").read_text() == "rows"


@open_bug("failed-second-run-truncates-output")
def test_one_that_raises_leaves_its_file_whole(worker, tmp_path):
    own = first_run(worker, partial((path := tmp_path / "out").write_text, "rows"))
    with pytest.raises(AssertionError, match="ZeroDivisionError"):
        is_stopped(worker, lambda: path.write_text("") / 0, own)
    assert path.read_text() == "rows"


@open_bug("reader-meets-second-runs-half-file")
def test_others_find_a_file_whole_while_it_is_rewritten(worker, tmp_path):
    own = first_run(worker, partial((path := tmp_path / "out").write_text, "rows"))
    os.mkfifo(begun := tmp_path / "begun"), os.mkfifo(read := tmp_path / "read")

    def export():
        with path.open("w") as out:
            begun.write_text(""), read.read_text(), out.write("rows")

    with ThreadPoolExecutor() as pool:
        seen = pool.submit(lambda: (begun.read_text(), path.read_text(), read.write_text(""))[1])
        is_stopped(worker, export, own)
    assert seen.result() == "rows"
