"""Work and uploads in a backup that is restored as the manual says."""

from concurrent.futures import CancelledError

import pytest

from slackwater import fire_and_forget, get_worker
from tests.cluster.backing_up import back_up, restore
from tests.deploy.processes import eventually


def test_a_fired_job_waits_for_an_operator_though_no_worker_remembers_it(fleet):
    client, path = fleet.start(workers=0), fleet.folder / "sent"
    fire_and_forget(client.submit(path.write_text, "sent"))
    client.publish_dataset(mark=1)  # which waits for the disk
    client.close()
    back_up(fleet, "backup")
    restore(fleet, "backup")
    fleet.worker("w0")
    client = fleet.client()

    def obstacles():
        return [job["obstacle"] for job in client.ask("status")["jobs"] if job["obstacle"]]

    eventually(obstacles)
    assert not (path.exists() or (fleet.state / "restored").exists())
    assert fleet.command("resume", obstacles()[0]["to_resume"]).returncode == 0
    assert fleet.command("resume", "--all").stdout == "Resumed nothing\n"
    eventually(path.exists)


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_an_upload_that_changed_since_gives_an_error(fleet, is_in_backup):
    def upload(client, text):
        (path := fleet.folder / "blocked.txt").write_text(text)
        client.upload_file(path)

    def read():
        with open(f"{get_worker().local_directory}/blocked.txt") as file:
            return file.read()

    with fleet.start(workers=1) as client:
        if is_in_backup:
            upload(client, "old")
        back_up(fleet, "backup")
        upload(client, "new")
        assert client.submit(read).result(60) == "new"
    restore(fleet, "backup")
    client = fleet.client()
    client.wait_for_workers(1, timeout=60)
    with pytest.raises(RuntimeError, match=r"blocked\.txt must be uploaded again"):
        client.submit(read, pure=False).result(60)
    upload(client, "newer")
    assert client.submit(read, pure=False).result(60) == "newer"


def test_a_cancellation_since_the_backup_outlasts_its_workers_restart(fleet):
    with fleet.start(workers=1) as client:
        client.publish_dataset(table=client.submit(abs, -1, workers=["later"]))
        back_up(fleet, "backup")
        (job,) = client.ask("status")["jobs"]
        assert fleet.command("cancel", job["id"]).returncode == 0
    assert fleet.stop("w0") == 0
    restore(fleet, "backup")
    fleet.restart("w0")
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    fleet.worker("later")
    with pytest.raises(CancelledError, match="after the backup"):
        client.get_dataset("table").result(60)
