"""What `retry` does with inputs that were let go."""

import json
import os
import shutil

import dask
import pytest

from slackwater import wait


@pytest.mark.parametrize("is_seeded", [True, False])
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


@pytest.mark.parametrize(("padding", "is_repeatable"), [(0, True), (5_000, False)])
def test_a_retry_reads_an_input_afresh_once_its_file_has_been_mended(fleet, padding, is_repeatable):
    """A small input is kept unless it is repeatable. A large one, only for a finished sibling."""
    client = fleet.start(1)
    path = fleet.folder / "number"
    path.write_text("one" + " " * padding)
    with dask.annotate(repeatable=is_repeatable):
        text = dask.delayed(path.read_text)()
    numbers = client.compute([dask.delayed(float)(text), dask.delayed(int)(text)])
    wait(numbers, timeout=60)
    assert {each.status for each in numbers} == {"error"}
    path.write_text("1")
    client.retry(numbers)
    assert [each.result(60) for each in numbers] == [1.0, 1]


@pytest.mark.parametrize("padding", [0, 5_000])
def test_a_retry_never_pairs_a_held_result_with_another_version_of_its_input(fleet, padding):
    client = fleet.start(1)
    path = fleet.folder / "number"
    path.write_text("one" + " " * padding)
    text = dask.delayed(path.read_text)()
    size, number = client.compute([dask.delayed(len)(text), dask.delayed(int)(text)])
    wait([size, number], timeout=60)
    path.write_text("1")
    number.retry()
    with pytest.raises(ValueError, match="one"):
        number.result(60)
    assert size.result(60) == 3 + padding


def test_a_retry_does_not_clear_a_folder_again(fleet):
    client = fleet.start(1)
    out, mended = fleet.folder / "out", fleet.folder / "mended"

    def clear():
        shutil.rmtree(out, ignore_errors=True)
        out.mkdir()
        return out

    def write(folder, name):
        (folder / name).write_text(mended.read_text() if name == "b" else "row")

    folder = dask.delayed(clear)()
    wait(parts := client.compute([dask.delayed(write)(folder, name) for name in "abc"]), timeout=60)
    mended.write_text("row")
    parts[1].retry()
    client.gather(parts)
    assert sorted(os.listdir(out)) == ["a", "b", "c"]


def test_a_retry_downloads_a_cut_file_again_though_its_path_has_been_used(fleet):
    client = fleet.start(1)
    source, copy = fleet.folder / "source", fleet.folder / "copy"
    source.write_text("[1,")
    with dask.annotate(repeatable=True):
        path = dask.delayed(shutil.copyfile)(source, copy)
    rows = dask.delayed(lambda path: json.loads(path.read_text()))(path)
    name, rows = client.compute([path.name, rows])
    wait([name, rows], timeout=60)
    assert (name.result(60), rows.status) == ("copy", "error")
    source.write_text("[1, 2]")
    rows.retry()
    assert rows.result(60) == [1, 2]
