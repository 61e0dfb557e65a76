"""A task returns an open text file, and its worker is killed."""

import pytest

from slackwater import ResultDiverged

STAYS = pytest.mark.xfail(strict=True, raises=ResultDiverged, reason="no two stubs are equal")


@pytest.mark.parametrize("mode", ["r", pytest.param("r+", marks=STAYS)])
def test_it_is_opened_again(fleet, mode):
    client, path = fleet.start(1), fleet.folder / "rows"
    path.write_text("a\nb\n")

    def row(file, number):
        file.seek(0)
        return file.readlines()[number]

    file = client.submit(open, path, mode)
    assert (first := client.submit(row, file, 0)).result(60) == "a\n"
    fleet.restart("w0")
    assert client.submit(row, file, 1).result(60) == "b\n"
    assert first.done()
