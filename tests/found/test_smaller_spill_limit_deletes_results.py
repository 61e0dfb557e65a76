"""A worker starts again with a `spill_limit` that is below what its folder holds."""

from slackwater import wait
from tests.deploy.processes import eventually
from tests.found.operating import make_counted, runs


def test_a_lower_spill_limit_deletes_no_saved_result(fleet):
    client = fleet.start(workers=1)
    parts = client.map(make_counted(fleet.folder), range(8))
    wait(parts, timeout=60)
    fleet.stop("w0")
    worker = fleet.worker("w0", flags=["--spill-limit=3MB"])
    eventually(lambda: worker.poll() is not None or client.ask("workers"))
    if worker.poll() is not None:  # a refusal loses nothing either
        fleet.worker("w0")
    assert client.submit(len, parts).result(60) == 8
    assert runs(fleet.folder) == 8
