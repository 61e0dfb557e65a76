"""While a task is paged, `status`, the dashboard and its job's report say so."""

import subprocess
import sys

import msgspec

from slackwater.observe.job_notes import notes_on
from slackwater.protocol.views import Status
from tests.cluster.paged_work import noise
from tests.cluster.rig import MIB, Rig, eventually

CAP = 160 * MIB


def test_a_running_task_is_named_with_its_bytes_on_disk(tmp_path):
    def sweep():
        values = noise(2 * CAP, 1)
        eventually(lambda: values.any() and (tmp_path / "seen").exists(), 120)

    def status():
        return msgspec.convert(rig.status(), Status)

    with Rig(1, cap=CAP) as rig:
        task = rig.client.submit(sweep, key="sweep")
        eventually(lambda: status().workers[0].on_disk > CAP)
        (job,) = eventually(lambda: [each for each in status().jobs if each.paging])
        assert job.paging.on_disk > CAP
        assert notes_on(job).remarks[0].startswith("sweep on worker 0 does not fit in memory")
        report = eventually(lambda: (it := rig.client.report())["job"]["paging"] and it)
        assert report["cause"] == "memory" and report["summary"].startswith("sweep on worker 0")
        words = [
            sys.executable,
            "-m",
            "slackwater",
            "status",
            "--address",
            rig.cluster.scheduler_address,
        ]
        eventually(lambda: b"is paged to disk" in subprocess.check_output(words))
        (tmp_path / "seen").touch()
        task.result(120)
        assert not status().workers[0].on_disk and not any(each.paging for each in status().jobs)
