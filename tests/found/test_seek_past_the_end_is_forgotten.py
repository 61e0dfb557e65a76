"""A task's seek past the end of a file that set-up opened holds for the next task."""

import os

import pytest

from slackwater import WorkerPlugin, get_worker


@pytest.mark.parametrize("seeks", [False, True])
def test_records_that_are_padded_by_a_seek_keep_their_slots(fleet, seeks):
    path = fleet.folder / "records"

    class Records(WorkerPlugin):
        name = "records"

        def setup(self, worker):
            self.file = path.open("w+b")

    def add(record):
        file = get_worker().plugins["records"].file
        file.write(record)
        file.seek(6, os.SEEK_CUR) if seeks else file.write(bytes(6))
        file.flush()

    client = fleet.start(1)
    client.register_plugin(Records())
    for record in b"aa", b"bb", b"cc":
        client.submit(add, record).result(60)
    assert path.read_bytes().rstrip(b"\0") == bytes(6).join([b"aa", b"bb", b"cc"])
