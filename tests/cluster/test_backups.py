"""A state folder that is copied as the documents say, or loses power, has what was acknowledged."""

import contextlib
import os
import re
import subprocess
import threading
from pathlib import Path

from slackwater import Queue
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
    page = (HERE.parents[1] / "docs" / "guides" / "backups.md").read_text()
    back_up, restore = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
    with writing(fleet.start(workers=0)) as done:
        names = {"STATE": fleet.state, "BACKUP": fleet.folder / "the backup"}
        environment = {**os.environ, **names, "PID": str(fleet.processes["scheduler"].pid)}
        count = len(done)
        subprocess.run(["sh", "-ec", back_up], env=environment, check=True, timeout=60)
        later = len(done) + 20
        eventually(lambda: len(done) > later)
        fleet.kill("scheduler")
    subprocess.run(["sh", "-ec", restore], env=environment, check=True, timeout=60)
    fleet.restart("scheduler")
    check(fleet, count)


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
