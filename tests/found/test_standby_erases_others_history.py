"""Between its nights, a cluster's folder may hold nothing but its history of jobs."""

from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins


def test_a_folder_with_only_a_history_is_not_overwritten(fleet):
    fleet.scheduler(state=fleet.folder / "b")
    fleet.worker("w0")
    with fleet.client() as client:
        assert client.submit(abs, -1).result(60) == 1
    with fleet.client() as client:
        eventually(lambda: not any(each["stored"] for each in client.ask("users")))
    fleet.stop("scheduler")
    fleet.kill("w0")
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    client = fleet.client()
    assert not joins(schedulers.start("b"), client)
