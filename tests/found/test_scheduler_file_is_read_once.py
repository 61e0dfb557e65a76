"""A killed scheduler's file names an address at which the next one does not listen."""

from slackwater import Client, Variable
from slackwater.net import scheduler_file
from tests.deploy.processes import eventually, free_port


def test_a_worker_follows_a_rewritten_scheduler_file(fleet):
    file = fleet.folder / "scheduler.json"
    flag = f"--scheduler-file={file}"
    fleet.scheduler(flag)
    eventually(file.exists)
    fleet.spawn("w0", "worker", flag, "--memory-limit=256MiB", "--spill-dir=spill")
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
    fleet.kill("scheduler")
    stale = file.read_text()
    fleet.scheduler(flag, f"--port={free_port()}")
    eventually(lambda: file.read_text() != stale)
    with Client(scheduler_file=file, timeout=60, set_as_default=False) as client:
        client.wait_for_workers(1, timeout=20)


def test_a_client_follows_it_too_and_gets_past_a_stale_token(fleet):
    file = fleet.folder / "scheduler.json"
    flag = f"--scheduler-file={file}"
    scheduler_file.write(file, f"tcp://127.0.0.1:{free_port()}", "an earlier token")
    fleet.scheduler(flag)
    with Client(scheduler_file=file, timeout=60, set_as_default=False) as client:
        Variable("model", client=client).set(1)
        fleet.kill("scheduler")
        fleet.scheduler(flag, f"--port={free_port()}")
        assert Variable("model", client=client).get(timeout=30) == 1
