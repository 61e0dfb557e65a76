"""`drain_timeout` bounds the hand-over, and what is left then goes to the spill folder."""

from slackwater import wait
from tests.found.operating import make_counted, runs


def test_what_is_not_handed_over_in_time_is_written(fleet):
    client = fleet.start(workers=1, flags=["--drain-timeout=0"])
    parts = client.map(make_counted(fleet.folder), range(8))
    wait(parts, timeout=60)
    assert fleet.stop("w0") == 0
    fleet.restart("w0")
    assert client.submit(len, parts).result(60) == 8
    assert runs(fleet.folder) == 8
