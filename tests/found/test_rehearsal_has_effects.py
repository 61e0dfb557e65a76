"""The rehearsal of a result's finaliser costs its task nothing, and changes nothing."""

import pytest

from slackwater import wait


@pytest.mark.parametrize("frees", [False, True])
def test_a_result_that_frees_its_parts_needs_room_only_once(fleet, frees):
    class Index:
        def __init__(self):
            self.rows = [bytearray(2000) for _ in range(150_000)]

        def __getstate__(self):
            return {"count": len(self.rows)}

        def __del__(self):
            if frees:
                self.rows = None

    client = fleet.start(1, cap="512MiB")
    assert client.submit(lambda it: it.count, client.submit(Index)).result(60) == 150_000


@pytest.mark.parametrize("writer", ["python", "arrow"])
def test_a_finaliser_writes_its_row_once(fleet, writer):
    client, path = fleet.start(1, cap="512MiB"), fleet.folder / "rows"

    class Logged:
        def __del__(self):
            import pyarrow

            with (pyarrow.OSFile if writer == "arrow" else open)(str(path), "ab") as file:
                file.write(b"row\n")

    wait(client.submit(Logged))
    assert client.submit(path.read_text).result(60) == "row\n"
