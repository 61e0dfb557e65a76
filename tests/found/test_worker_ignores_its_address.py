"""A worker is given an address, while its settings name another cluster's scheduler file."""

from slackwater import Client
from tests.cluster.fleet import worker_names
from tests.deploy.processes import eventually, free_port


def test_a_worker_joins_only_the_scheduler_that_it_was_given(fleet):
    file = fleet.folder / "other.json"
    flags = f"--port={free_port()}", "--state-dir=other", f"--scheduler-file={file}"
    fleet.spawn("other", "scheduler", *flags)
    with Client(scheduler_file=file, timeout=60, set_as_default=False) as other:
        fleet.environment["SLACKWATER_SCHEDULER_FILE"] = str(file)
        worker = fleet.worker("w0", flags=["--death-timeout=3"])  # nobody is at its address
        eventually(lambda: worker_names(other) or worker.poll() is not None)
        assert not worker_names(other)
        assert "death_timeout" in fleet.log("w0")
