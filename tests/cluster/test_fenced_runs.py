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
