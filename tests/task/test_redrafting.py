"""A second run's drafts leave the files that writing in place would."""

import os
import subprocess
from functools import partial

import numpy as np
import pandas as pd
import pytest

from tests.task.test_fence import first_run, is_stopped, worker

__all__ = ["worker"]

WAYS = ["csv", "gzip", "parquet", "array", "emptied", "read", "program", "unclosed", "caught"]


@pytest.mark.parametrize("way", WAYS)
def test_a_second_and_a_third_run_leave_the_same_file(worker, tmp_path, way):
    def write(path):
        frame = pd.DataFrame({"n": range(3)})
        if way in ("csv", "gzip"):
            frame.to_csv(
                path, compression={"method": "gzip", "mtime": 0} if way == "gzip" else None
            )
        elif way == "parquet":
            frame.to_parquet(path)
        elif way == "array":
            np.save(path, frame.n)
        elif way == "unclosed":
            open(path, "w").write("rows")  # noqa: SIM115
        else:
            try:
                with open(path, "w") as file:
                    print("head" * (way != "emptied"), end="", file=file, flush=True)
                    assert way != "read" or path.read_text() == "head"
                    if way == "program":
                        subprocess.run(f"echo rows >> {path}", shell=True, check=True)
                    if way == "caught":
                        raise KeyError
            except KeyError:
                pass
            with open(path, "a") as file:
                file.write("tail")

    own = first_run(worker, deed := partial(write, path := tmp_path / "out.npy"))
    whole = path.read_bytes()
    for _ in range(2):
        large = worker.run(lambda: (deed(), bytes(5_000))[1], fenced=True, own_files=own)
        assert large == bytes(5_000)
        assert path.read_bytes() == whole and os.listdir(tmp_path) == [path.name]
        own = worker.end.own_files


def test_a_run_that_raises_half_way_leaves_the_file_whole(worker, tmp_path):
    def export(count):
        with path.open("w") as file:
            file.write("head")
            file.write(str(6 // count))

    path = tmp_path / "out"
    own = first_run(worker, partial(export, 2))
    with pytest.raises(AssertionError, match="ZeroDivisionError"):
        is_stopped(worker, partial(export, 0), own)
    assert path.read_text() == "head3" and os.listdir(tmp_path) == ["out"]


def test_a_file_keeps_its_links_and_mode(worker, tmp_path):
    def write():
        for each in (linked, private):
            each.write_text("rows")

    linked, private = tmp_path / "linked", tmp_path / "private"
    linked.touch(), private.touch(0o640), os.link(linked, tmp_path / "link")
    assert not is_stopped(worker, write, first_run(worker, write))
    assert linked.samefile(tmp_path / "link") and private.stat().st_mode & 0o777 == 0o640
