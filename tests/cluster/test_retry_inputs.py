"""What `retry` does with inputs that were let go."""

import json
import os
import shutil

import dask
import pytest

from slackwater import ResultDiverged, wait

BUG = pytest.mark.xfail(
    strict=True, raises=ResultDiverged, reason="a failed task lets its inputs go"
)


@pytest.mark.parametrize("is_seeded", [True, pytest.param(False, marks=BUG)])
def test_a_retry_takes_the_input_that_its_sibling_took(fleet, is_seeded):
    client = fleet.start(1)
    is_up = fleet.folder / "the server is up"

    def upload(model):
        if not is_up.exists():
            raise ConnectionError
        return model[:8]

    model = dask.delayed(bytes if is_seeded else os.urandom, pure=False)(5_000)
    score, uploaded = client.compute([model[:8], dask.delayed(upload)(model)])
    wait([score, uploaded], timeout=60)
    assert uploaded.status == "error"
    seen = score.result(60)
    is_up.touch()
    uploaded.retry()
    assert uploaded.result(60) == seen


def test_a_retry_reads_an_input_afresh_once_its_file_has_been_mended(fleet):
    client = fleet.start(1)
    path = fleet.folder / "number"
    path.write_text("one")
    text = dask.delayed(path.read_text)()
    size, number = client.compute([dask.delayed(len)(text), dask.delayed(int)(text)])
    wait([size, number], timeout=60)
    assert number.status == "error"
    path.write_text("1")
    number.retry()
    assert number.result(60) == 1


def test_a_retry_downloads_a_cut_file_again_though_its_path_has_been_used(fleet):
    client = fleet.start(1)
    source, copy = fleet.folder / "source", fleet.folder / "copy"
    source.write_text("[1,")
    path = dask.delayed(shutil.copyfile)(source, copy)
    rows = dask.delayed(lambda path: json.loads(path.read_text()))(path)
    name, rows = client.compute([path.name, rows])
    wait([name, rows], timeout=60)
    assert (name.result(60), rows.status) == ("copy", "error")
    source.write_text("[1, 2]")
    rows.retry()
    assert rows.result(60) == [1, 2]
