"""A state folder that is backed up, or loses power, has what was acknowledged."""

import contextlib
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from slackwater import DataLost, Queue, Variable
from tests.cluster.backing_up import back_up, restore, resumed
from tests.deploy.operating import SLACKWATER, run
from tests.deploy.processes import eventually

HERE = Path(__file__).parent


def payload(number):
    """Large enough for a file of its own."""
    return bytes([number % 251]) * 1_200_000


@contextlib.contextmanager
def writing(client):
    """Gives the numbers that have been acknowledged so far."""
    done = []

    def write():
        with contextlib.suppress(Exception):  # when its client is closed
            for number in range(10**6):
                Queue("numbers", client).put(number)
                if number % 8 == 0:
                    client.publish_dataset(client.submit(len, payload(number)), name=str(number))
                done.append(number)

    (thread := threading.Thread(target=write, daemon=True)).start()
    try:
        eventually(lambda: len(done) > 20)
        yield done
    finally:
        client.close()
        thread.join(60)


def check(fleet, count):
    """With a new worker, which has nothing and remembers nothing."""
    fleet.worker("w0")
    client = fleet.client()
    found = Queue("numbers", client).get(batch=True)
    assert len(found) >= count and found == list(range(len(found)))
    for number in range(0, count, 8):
        assert client.get_dataset(str(number)).result(60) == len(payload(number))


def test_the_documented_commands_back_up_a_busy_scheduler_and_restore_it(fleet):
    with writing(fleet.start(workers=0)) as done:
        count = len(done)
        back_up(fleet, "new/the backup")
        later = len(done) + 20
        eventually(lambda: len(done) > later)
        fleet.kill("scheduler")
    assert os.listdir(fleet.folder / "new") == ["the backup"]
    assert (fleet.folder / "new/the backup").stat().st_mode & 0o077 == 0
    restore(fleet, "new/the backup")
    resumed(fleet.client())
    check(fleet, count)


def leftovers(fleet):
    return [*fleet.folder.glob("backup*"), *fleet.folder.glob(".unfinished-*")]


def frozen_backup(fleet, client):
    """Its rows have come, and more literals are still to come than its link can hold."""
    values = [bytes([number]) * (8 << 20) for number in range(16)]
    client.publish_dataset(values=client.scatter(values))
    process = fleet.spawn("backup", "backup", "backup", f"--address={fleet.address}")
    while not any(fleet.folder.glob(".unfinished-*/draft/blobs/*")):
        assert process.poll() is None
    process.send_signal(signal.SIGSTOP)
    return process, values


def test_what_is_freed_during_a_backup_is_in_it_and_then_leaves_the_disk(fleet):
    client = fleet.start(1, "--recovery-wait=0")
    process, values = frozen_backup(fleet, client)
    client.unpublish_dataset("values")
    eventually(lambda: not client.ask("status")["tasks"])
    for value in range(3):  # so that the deletions have had their turn
        Variable("v", client).set(value)
    process.send_signal(signal.SIGCONT)
    assert process.wait(60) == 0
    eventually(lambda: not os.listdir(fleet.state / "blobs"))
    client.close()
    fleet.kill("w0")
    restore(fleet, "backup")
    client = fleet.client()
    assert client.gather(client.get_dataset("values")) == values


@pytest.mark.parametrize("victim", ["scheduler", "backup"])
def test_a_backup_that_is_cut_short_fails_and_leaves_nothing(fleet, victim):
    process, _ = frozen_backup(fleet, fleet.start(1))
    fleet.kill(victim) if victim == "scheduler" else process.terminate()
    process.send_signal(signal.SIGCONT)
    assert process.wait(60) != 0 and leftovers(fleet) == [fleet.folder / "backup.log"]
    assert "Traceback" not in fleet.log("backup")


def test_a_backup_is_refused_with_its_cause(fleet):
    def refusal(folder="backup", before=(), token=fleet.environment["SLACKWATER_TOKEN"]):
        words = *before, *SLACKWATER, "backup", fleet.folder / folder, "--address", fleet.address
        environment = fleet.environment | {"SLACKWATER_TOKEN": token}
        ran = subprocess.run(words, env=environment, capture_output=True, text=True, timeout=60)
        assert ran.returncode == 1 and not leftovers(fleet)
        return ran.stderr

    client = fleet.start(1)
    kept = client.scatter(os.urandom(8 << 20))
    fleet.kill("w0")
    assert "not a user's" in refusal(token=fleet.command("user", "add", "ann").stdout.strip())
    assert "is in use" in refusal("state") and "is inside" in refusal("state/blobs/backup")
    (fleet.folder / "loop").symlink_to("loop")
    assert "is in use" in refusal("loop")
    assert "on this machine" in fleet.command("backup", "s3://bucket/nightly").stderr
    assert "too large" in refusal(before=["prlimit", f"--fsize={6 << 20}"])
    with open(*(fleet.state / "blobs").iterdir(), "r+b") as file:
        file.write(b"damage")
    assert fleet.command("retire", "--gone", "w0").returncode == 0
    assert "is damaged" in refusal()
    back_up(fleet, "backup")
    with pytest.raises(DataLost):
        kept.result(60)


def recover(synced, inode, folder):
    """Only names that were synced are there, and only bytes that were synced."""
    folder.mkdir()
    listing = synced / str(inode)
    for line in listing.read_text().splitlines() if listing.exists() else ():
        number, name = line.split(" ", 1)
        if name.endswith("/"):
            recover(synced, number, folder / name)
        else:
            kept = synced / number
            (folder / name).write_bytes(kept.read_bytes() if kept.exists() else b"")


def test_a_power_cut_loses_nothing_that_was_acknowledged(fleet):
    library, synced, disk = (fleet.folder / name for name in ("power.so", "synced", "disk"))
    synced.mkdir(), disk.mkdir()
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, HERE / "power_loss.c"], check=True)
    words = *SLACKWATER, "scheduler", f"--port={fleet.port}", "--state-dir=disk/new/newer/state"
    run(fleet, "scheduler", *words, LD_PRELOAD=str(library), SYNCED=str(synced))
    with writing(fleet.client()) as done:
        fleet.kill("scheduler")
    recover(synced, disk.stat().st_ino, fleet.folder / "after")
    fleet.scheduler(state=fleet.folder / "after/new/newer/state")
    check(fleet, len(done))
