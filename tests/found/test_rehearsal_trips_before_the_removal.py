"""A result keeps its folder, whatever its finaliser writes before it removes that."""

import json
import shutil

import pytest


@pytest.mark.parametrize("first", ["nothing", "updates", "sizes"])
def test_a_result_keeps_a_folder_that_its_finaliser_removes_last(fleet, first):
    client, folder, record = fleet.start(1), fleet.folder / "scratch", fleet.folder / "record"

    class Scratch:
        def __init__(self):
            folder.mkdir()
            (folder / "state").write_text("{}")

        def __del__(self):
            if first == "updates":
                with open(folder / "state", "r+") as file:
                    state = json.load(file)
                    file.seek(0)
                    json.dump({**state, "closed": True}, file)
            elif first == "sizes":
                record.write_text("done")
                print(record.stat().st_size, "bytes written")
            shutil.rmtree(folder)

    scratch = client.submit(Scratch)
    assert client.submit(lambda _: folder.exists(), scratch).result(60)
