"""Scripts, and clients in tasks, while the scheduler is away or a spill disk refuses writes."""

import os

from slackwater import Client, get_client
from slackwater.config.settings import SchedulerSettings
from tests.deploy.processes import eventually, free_port


def test_a_scripts_new_client_waits_out_the_longest_outage(fleet):
    fleet.start(1, cap="512MiB")
    (script := fleet.folder / "night.py").write_text(
        "import slackwater; print(slackwater.Client().link._timeout)"
    )
    printed = fleet.command("submit", f"--address={fleet.address}", "--follow", str(script)).stdout
    assert float(printed.split()[-1]) >= SchedulerSettings().longest_outage


FULL_DISK = """
import errno, os, pathlib

def mkdir(self, *args, plain=pathlib.Path.mkdir, **named):
    from slackwater.protocol.scripts import folder_of
    if self.name == folder_of(os.getpid()):
        pathlib.Path({refused!r}).touch()
        raise OSError(errno.ENOSPC, "No space left on device")
    return plain(self, *args, **named)

pathlib.Path.mkdir = mkdir
"""


def test_a_script_that_a_full_disk_keeps_from_starting_goes_to_another_worker(fleet):
    refused = fleet.folder / "refused"
    (preload := fleet.folder / "full.py").write_text(FULL_DISK.format(refused=str(refused)))
    (old := fleet.folder / "old").write_text("yesterday's")  # which a second run must spare
    (script := fleet.folder / "night.py").write_text(f"import os; os.remove({str(old)!r})")
    fleet.start(1, cap="512MiB", flags=[f"--preload={preload}"])
    job = fleet.command("submit", f"--address={fleet.address}", str(script)).stdout.strip()
    eventually(refused.exists)
    fleet.worker("w1", cap="512MiB", machine=1)
    assert fleet.command("wait", job).returncode == 0


def test_a_tasks_client_follows_the_scheduler_file(fleet):
    file = f"--scheduler-file={fleet.folder / 'scheduler.json'}"
    fleet.scheduler(file)
    fleet.spawn("w0", "worker", file, "--memory-limit=512MiB", "--slots=1", "--spill-dir=spill")
    with Client(scheduler_file=fleet.folder / "scheduler.json", set_as_default=False) as client:

        def ask():
            return get_client().list_datasets()

        client.submit(ask, pure=False).result(120)
        fleet.stop("scheduler")
        fleet.port = free_port()
        fleet.scheduler(file)
        client.submit(abs, -1).result(120)
        assert not client.submit(ask, pure=False).result(120)


LOST_ONCE = """
import os, signal, sys, dask, slackwater

def step(number, pipe):
    os.write(os.open(pipe, os.O_WRONLY), b".")
    return bytes(100_000)

with slackwater.Client():
    parts = dask.persist(*(dask.delayed(step, pure=True)(n, sys.argv[1]) for n in range(10)))
    slackwater.wait(parts)
    if os.environ["SLACKWATER_JOB_RUN"] == "1":
        os.kill(os.getppid(), signal.SIGKILL)  # its driver
        signal.pause()
"""


def test_a_restarted_script_finds_what_its_first_run_had_computed(fleet):
    fleet.start(1, cap="512MiB")
    os.mkfifo(pipe := fleet.folder / "runs")
    (script := fleet.folder / "night.py").write_text(LOST_ONCE)
    with open(os.open(pipe, os.O_RDWR), "rb", buffering=0) as runs:
        words = f"--address={fleet.address}", "--restarts=1", "--follow", str(script), str(pipe)
        fleet.command("submit", *words).check_returncode()
        assert len(runs.read(100)) == 10
