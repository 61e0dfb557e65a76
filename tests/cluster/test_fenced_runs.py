"""A second run may not remove what later tasks have written."""

import shutil

import pytest

from slackwater import DataLost, wait


def test_a_lost_result_does_not_clear_its_folder_again(fleet):
    client, folder = fleet.start(2), fleet.folder / "output"
    (folder / "stale").mkdir(parents=True)

    def clear():
        shutil.rmtree(folder)
        folder.mkdir()
        return bytes(20_000_000)  # too large to be kept

    cleared = client.submit(clear, workers=["w0"], allow_other_workers=True)
    written = client.submit(lambda _: (folder / "part").write_text("x"), cleared, workers=["w0"])
    wait(written, timeout=60)
    fleet.kill("w0")
    with pytest.raises(DataLost, match="stopped before it removed a file"):
        client.submit(len, cleared).result(90)
    assert (folder / "part").read_text() == "x"


@pytest.mark.parametrize("later", ["nothing", "another file", "a change"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_second_run_may_remove_only_what_its_first_left(fleet, later, is_restarted):
    client, folder = fleet.start(1), fleet.folder / "work"

    def unpack():
        shutil.rmtree(folder, ignore_errors=True)
        (folder / "inner").mkdir(parents=True)
        (folder / "draft").write_text("row")
        (folder / "draft").rename(folder / "inner" / "rows")
        return bytes(500_000)  # too large to be kept

    unpacked = client.submit(unpack)
    wait(size := client.submit(len, unpacked), timeout=60)
    path = folder / "inner" / ("other" if later == "another file" else "rows")
    if later != "nothing":
        path.write_text("later")
    if is_restarted:
        size.result(60)
        fleet.restart("scheduler")
    fleet.restart("w0")
    if later == "nothing":
        assert len(unpacked.result(60)) == size.result(60)
    else:
        with pytest.raises(DataLost, match="stopped before it removed a file"):
            unpacked.result(60)
        assert path.read_text() == "later"


def test_a_second_run_is_fenced_though_no_task_has_followed_the_first(fleet):
    client, path = fleet.start(1), fleet.folder / "rows.csv"
    wait(begun := client.submit(lambda: bytes(100_000 * path.write_text("header"))), timeout=60)
    path.write_text("header and rows")
    fleet.restart("w0")
    with pytest.raises(DataLost, match="changed a file"):
        begun.result(60)
    assert path.read_text() == "header and rows"
