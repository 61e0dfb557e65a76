"""A worker works under the limits of its machine, or names the one that it can't work under."""

import resource
import subprocess
import sys

import pytest

from slackwater.system import cgroups
from slackwater.system.build import library
from tests.cluster import chores
from tests.cluster.rig import MIB, Rig


def limited(mib, *words):
    return ["sh", "-c", f'ulimit -v {mib * 1024}; exec "$@"', "sh", *words]


def test_a_worker_spills_and_runs_tasks_in_an_address_space_of_three_caps(tmp_path):
    with Rig(0) as rig:
        words = "worker", rig.cluster.scheduler_address, "--name=0", f"--spill-dir={tmp_path}"
        command = limited(768, sys.executable, "-m", "slackwater", *words, "--memory-limit=256MiB")
        environment = rig.cluster._supervisor._children["scheduler"].environment
        with subprocess.Popen(command, env=environment) as worker:
            try:
                rig.client.wait_for_workers(1, timeout=60)
                assert rig.on("0", resource.getrlimit, resource.RLIMIT_AS).result()[0] == 768 * MIB
                blocks = rig.fill("0", 200, each=7) | rig.fill("0", 300, each=50)
                assert rig.on("0", chores.use, 180).result() == 180
                rig.check_intact(blocks | rig.fill("0", 90, each=90))
            finally:
                worker.kill()


def test_a_worker_names_an_address_space_that_is_too_small(tmp_path):
    words = "worker", "tcp://127.0.0.1:1", f"--spill-dir={tmp_path}", "--memory-limit=1GiB"
    command = limited(
        1024, "env", "SLACKWATER_TOKEN=" + "x" * 32, sys.executable, "-m", "slackwater"
    )
    ended = subprocess.run([*command, *words], capture_output=True, text=True, timeout=60)
    assert ended.returncode and "ulimit -v is 1,048,576 KiB" in ended.stderr
    assert "Traceback" not in ended.stderr


def test_a_quota_on_an_outer_cgroup_limits_the_cores(tmp_path):
    (inner := tmp_path / "groups" / "outer" / "inner").mkdir(parents=True)
    (inner / "cpu.max").write_text("max 100000\n")
    (inner.parent / "cpu.max").write_text("50000 100000\n")
    (tmp_path / "cgroup").write_text("0::/outer/inner\n")
    (tmp_path / "mountinfo").write_text(f"1 0 0:1 / {tmp_path}/groups rw - cgroup2 cgroup2 rw\n")
    assert cgroups.usable_cores(tmp_path) == 1


@pytest.mark.parametrize(
    ("namespace", "top", "expected"),
    [
        (cgroups.FIRST_PID_NAMESPACE, "groups", {7}),
        ("pid:[4026532301]", "groups/job", {7}),  # a container
        ("pid:[4026532301]", "groups", None),  # its neighbours in the job are not listed
    ],
)
def test_a_version_1_cgroup_is_believed_only_if_it_hides_no_one(tmp_path, namespace, top, expected):
    (group := tmp_path / "groups" / "job").mkdir(parents=True)
    (group / "cgroup.procs").write_text("7\n")
    (tmp_path / top / "tasks").touch()
    (tmp_path / "ns").mkdir()
    (tmp_path / "ns" / "pid").symlink_to(namespace)
    assert cgroups.members(group, tmp_path) == expected


def test_a_program_gets_the_gate_by_a_path_that_needs_no_proc(client):
    def ask():
        script = 'echo "$LD_PRELOAD"; cat /proc/$$/maps'
        return subprocess.check_output(["sh", "-c", script], text=True).split("\n", 1)

    preloaded, maps = client.submit(ask).result(60)
    assert preloaded == str(library("gate").resolve()) and preloaded in maps
