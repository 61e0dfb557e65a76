"""SLURMCluster, with stand-ins for Slurm's commands that really run each job's script."""

import os
import subprocess
import sys
from pathlib import Path

import dask.config
import pytest

from slackwater import Client, Event, SLURMCluster, WorkerPlugin, get_worker
from slackwater.client.errors import TeardownError
from slackwater.config.settings import SettingError
from slackwater.deploy import slurm
from slackwater.deploy.jobqueue import JobScript, notice_for
from tests.cluster.rig import eventually

pytest.importorskip("dask_jobqueue")

SMALL = {"cores": 2, "processes": 2, "memory": "600MiB", "interface": "lo"}


@pytest.fixture
def jobs(tmp_path, monkeypatch):
    for command in "sbatch", "scancel", "squeue":
        (tmp_path / command).symlink_to(Path(__file__).with_name("stand_in_slurm.sh"))
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setenv("JOBS", str(tmp_path))
    monkeypatch.setattr(slurm, "POLL_SECONDS", 0.1)
    yield tmp_path
    eventually(lambda: not listed(tmp_path), 60)


def listed(jobs):
    return sorted(each.stem for each in jobs.glob("*.listed"))


def test_results_outlast_scaling_down_and_a_walltime(jobs):
    spill, shared = jobs / "spill", jobs / "shared"
    with (
        SLURMCluster(**SMALL, local_directory=spill, shared_temp_directory=str(shared)) as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        assert cluster.token not in cluster.job_script()
        cluster.scale(3)
        client.wait_for_workers(4, 60)
        futures = [
            client.submit(os.urandom, 1 << 20, workers=name, allow_other_workers=True, pure=False)
            for name in cluster.workers
        ]
        seen = client.gather(futures)
        assert len(list(spill.glob("slackwater-scratch-*"))) == 2
        cluster.scale(jobs=1)
        eventually(lambda: len(listed(jobs)) == 1, 60)
        subprocess.run(["scancel", "--batch", "--signal=TERM", *listed(jobs)], check=True)
        eventually(lambda: listed(jobs) == ["3"], 60)
        assert client.gather(client.map(bytes, futures)) == seen
        assert client.ask("status")["totals"]["tasks_recomputed"] == 0
    eventually(lambda: not [*spill.glob("slackwater-scratch-*"), *shared.iterdir()], 60)


@pytest.mark.parametrize("has_file", [False, True])
def test_a_job_that_follows_a_change_of_the_token_joins(jobs, has_file):
    folder = str(jobs / "shared") if has_file else None
    with SLURMCluster(**SMALL | {"processes": 1}, shared_temp_directory=folder) as cluster:
        for step in "change", "finish":
            command = [sys.executable, "-m", "slackwater", "token", step, "--timeout=60"]
            command.append(f"--address={cluster.scheduler_address}")
            subprocess.run(
                command, env=os.environ | {"SLACKWATER_TOKEN": cluster.token}, check=True
            )
        cluster.scale(1)
        with Client(cluster, set_as_default=False) as client:
            assert client.submit(abs, -1).result(120) == 1
    assert not list(jobs.glob("shared/*"))


def test_it_adapts_in_whole_jobs_and_cancels_queued_ones_first(jobs):
    def wait(_):
        return Event("go").wait() and os.urandom(10_000)

    with SLURMCluster(**SMALL) as cluster, Client(cluster, set_as_default=False) as client:
        cluster.scale(jobs=1)
        (jobs / "full").touch()
        cluster.adapt(maximum=5, interval="100ms")
        futures = client.map(wait, range(200))
        eventually(lambda: listed(jobs) == ["1", "2"], 60)
        Event("go", client).set()
        seen = client.gather(futures)
        eventually(lambda: listed(jobs) == ["1"], 60)
        assert client.submit(bytes, futures[0]).result() == seen[0] and len(cluster.workers) == 2
        del futures
        eventually(lambda: not listed(jobs), 60)


def test_a_job_that_fails_is_named_and_not_sent_again_at_once(jobs, caplog, monkeypatch):
    monkeypatch.setattr(slurm, "FIRST_BACKOFF_SECONDS", 600)
    with SLURMCluster(**SMALL, job_script_prologue=["exit 1"]) as cluster:
        adaptive = cluster.adapt(minimum_jobs=1, interval=0.02, wait_count=100_000)
        eventually(lambda: "job 1 ended before any worker joined" in caplog.text, 60)
        looks = len(adaptive._targets)
        eventually(lambda: len(adaptive._targets) > looks + 3, 60)
        assert not (jobs / "2.sh").exists()
        (jobs / "refusing").touch()
        with pytest.raises(RuntimeError, match="sbatch failed: invalid partition"):
            cluster.scale(1)
        with pytest.raises(ValueError, match="no whole number of jobs of 2"):
            cluster.adapt(maximum=1)


def test_closing_waits_for_teardowns_and_raises_if_one_fails(jobs):
    class Saver(WorkerPlugin):
        def setup(self, worker):
            self.lines = []

        def teardown(self, worker):
            for path, line in self.lines:
                with open(path, "a") as file:
                    file.write(line)

    def note(path):
        get_worker().plugins["saver"].lines.append((path, "kept"))

    with SLURMCluster(2, **SMALL) as cluster:
        client = Client(cluster, set_as_default=False)
        client.wait_for_workers(2, 60)
        client.register_plugin(Saver(), name="saver")
        for worker, path in zip(cluster.workers, ("saved", "missing/saved"), strict=True):
            client.submit(note, str(jobs / path), workers=worker).result(60)
        with pytest.raises(TeardownError, match=r"saver.*\(SLURMCluster-0-1: .*FileNotFoundError"):
            cluster.close()
        assert (jobs / "saved").read_text() == "kept"
        assert cluster.status == "closed" and not listed(jobs)


def test_the_script_follows_jobqueues_arguments_and_configuration():
    extra = ["--lifetime", "55m", "--lifetime-stagger=4m", "--resources GPU=1"]
    arguments = {"cores": 8, "processes": 2, "memory": "32GiB", "walltime": "01:00:00"}
    with dask.config.set({"jobqueue.slurm.queue": "night", "jobqueue.slurm.python": "py"}):
        text = JobScript("0.0.0.0", arguments | {"worker_extra_args": extra}).text("tcp://s:1", "j")
    assert {"#SBATCH -p night", "#SBATCH --signal=B:TERM@360"} < set(text.splitlines())
    assert text.splitlines()[-1] == (
        "exec py -m slackwater nodes tcp://s:1 --name j --nodes 2 --slots 4 --memory-limit "
        f"{31 << 29} --host 0.0.0.0 --drain-timeout 360 --death-timeout 60 --resources GPU=1"
    )
    assert "dask_worker" not in text
    with pytest.raises(SettingError, match="--no-dashboard"):
        JobScript("", arguments | {"worker_extra_args": ["--no-dashboard"]})
    with pytest.raises(SettingError, match="need a memory of 256 MiB"):
        JobScript("", arguments | {"memory": "200MiB"})


def test_every_form_of_walltime_is_read():
    forms = {"20": 120, "20:50": 125, "0:20:50": 125, "0-1": 360, "0-1:10": 420, "1": 30}
    for walltime, notice in (forms | {"2-00:00:00": 600, "UNLIMITED": 600}).items():
        assert notice_for(f"#SBATCH -t {walltime}") == notice
    assert notice_for("#SBATCH -t 30\n#SBATCH --time=10") == 60
