"""Nothing that a task starts or writes escapes its node's accounts."""

import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import dask
import pytest

from slackwater import TaskMemoryError, wait
from slackwater.bench.audit import process_tree
from slackwater.system.gate_page import GATE_VARIABLE, Page
from tests.cluster.rig import MIB, Rig, eventually
from tests.deploy.processes import proc, signal_all


def running(word):
    """The processes on this machine that have this in their command."""
    pids = map(int, filter(str.isdigit, os.listdir("/proc")))
    return [pid for pid in pids if word in proc(pid, "cmdline")]


@pytest.fixture
def program(tmp_path):
    """One that says when it is up, and then idles."""
    yield [sys.executable, "-c", "import time; print(flush=True); time.sleep(300)", f"{tmp_path}!"]
    signal_all(running(f"{tmp_path}!"), signal.SIGKILL)


def test_a_program_in_a_session_of_its_own_ends_with_its_crashed_task(program):
    def crash():
        options = {"stdout": subprocess.PIPE, "start_new_session": True, "env": {}}
        subprocess.Popen(program, **options).stdout.readline()
        os.kill(os.getpid(), signal.SIGSEGV)

    with Rig(1) as rig:
        assert "signal 11" in str(rig.client.submit(crash).exception(120))
        assert not running(program[-1])


def test_a_program_ends_with_its_killed_worker(fleet, program):
    client = fleet.start(1)
    task = client.submit(subprocess.run, program, stdout=subprocess.DEVNULL, env={})
    eventually(lambda: running(program[-1]))
    fleet.processes["w0"].kill()
    eventually(lambda: not running(program[-1]), 30)
    assert not task.done()


def test_a_program_is_held_to_the_cap_behind_any_number_of_zombies():
    def run():
        os.system("for i in $(seq 1100); do (true &); done")
        greedy = "import time; kept = [time.sleep(.002) or b'x' * (1 << 20) for _ in range(500)]"
        return subprocess.run([sys.executable, "-c", greedy], env={}).returncode

    with Rig(1) as rig:
        assert isinstance(rig.client.submit(run).exception(120), TaskMemoryError)
        assert rig.client.submit(abs, -1).result(60) == 1


def test_zombies_do_not_pile_up():
    with Rig(1) as rig:
        tasks = [rig.client.submit(os.system, "true &", pure=False) for _ in range(400)]
        assert not any(rig.client.gather(tasks))
        (worker,) = rig.pids.values()
        eventually(lambda: len(process_tree(worker)) < 150)


def writer(folder, keeps):
    def write():
        for number in range(60):
            (path := Path(folder, str(number))).write_bytes(bytes(8 * MIB))
            path.rename(path.with_suffix(".done")) if keeps else path.unlink()

    return write


@pytest.fixture
def folder(tmp_path):
    """A tmpfs that no other test fills or empties."""
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", tmp_path]).returncode:
        pytest.skip("it takes root to mount a tmpfs")
    yield tmp_path
    subprocess.run(["umount", "-l", tmp_path], check=True)


def test_closed_files_in_memory_count_for_as_long_as_they_exist(folder):
    with Rig(1) as rig:
        rig.client.submit(writer(folder, keeps=False)).result(120)
        error = rig.client.submit(writer(folder, keeps=True)).exception(120)
        assert isinstance(error, TaskMemoryError)
        assert sum(each.stat().st_size for each in Path(folder).iterdir()) < rig.cap
        assert rig.client.submit(abs, -1).result(60) == 1


def test_large_exceptions_all_arrive_from_a_full_node_that_keeps_its_cap():
    with Rig(1, slots=2) as rig:
        (worker,) = rig.pids
        blocks = rig.fill(worker, 320)
        tasks = rig.client.map(lambda _: os.urandom(7 * MIB).decode(), range(12))
        wait(tasks, timeout=120)
        assert [len(each.exception().object) for each in tasks] == [7 * MIB] * 12
        rig.check_intact(blocks)


def test_a_large_exception_is_granted_room_for_the_workers_copies_of_it():
    with Rig(1) as rig:
        gate = rig.client.submit(lambda: os.environ[GATE_VARIABLE]).result(60)
        rig.client.submit(lambda: os.urandom(7 * MIB).decode()).exception(60)
        root = Page.from_buffer_copy(Path(gate).read_bytes()).members[0]
        assert root.least - root.resident >= 3 * 7 * MIB


def test_room_is_reserved_for_many_threads_before_they_can_fill_it():
    def spare():
        ready, end = threading.Barrier(33), threading.Event()
        for _ in range(32):
            threading.Thread(target=lambda: (ready.wait(), end.wait())).start()
        ready.wait()
        time.sleep(2.5)  # in which a grant that is only unused would be taken back
        page = Page.from_buffer_copy(Path(os.environ[GATE_VARIABLE]).read_bytes())
        end.set()
        return page.limit - page.members[0].touched

    with Rig(1) as rig:
        least = min(2 * len(os.sched_getaffinity(0)) - 8, 20) * MIB
        assert rig.client.submit(spare).result(120) > least


@pytest.mark.parametrize("mark", ["repeatable", "once", None])
@pytest.mark.filterwarnings("ignore:a task was stopped")
@pytest.mark.parametrize("has_disk", [True, False])
def test_of_two_tasks_that_fit_only_one_at_a_time(tmp_path, mark, has_disk):
    """One starts again if its effect may be repeated, and is otherwise paged, or else fails."""
    (ledger := tmp_path / "ledger").touch()

    def grow(name):
        with ledger.open("a") as file:
            print(name, file=file)
        kept = [b"x" * MIB for _ in range(90)]
        (tmp_path / name).touch()
        deadline = time.monotonic() + 20
        while len(list(tmp_path.iterdir())) < 3 and time.monotonic() < deadline:
            time.sleep(0.01)
        return len(kept + [b"x" * MIB for _ in range(70)])

    limit = {} if has_disk else {"spill_limit": MIB}
    with Rig(1, slots=2, **limit) as rig, dask.annotate(**{mark: True} if mark else {}):
        tasks = [rig.client.submit(lambda: grow("a")), rig.client.submit(lambda: 0 + grow("b"))]
        errors = [each.exception(120) for each in tasks]
        assert all(each.result() == 160 for each in tasks if each.status == "finished")
    if has_disk or mark == "repeatable":
        assert errors == [None, None]
    else:
        (error,) = filter(None, errors)
        why = "only once" if mark else "had had a side effect"
        assert re.search(f"did not fit beside.*{why}.*resources", str(error))
    lines = ledger.read_text().split()
    assert set(lines) == {"a", "b"} and len(lines) == (3 if mark == "repeatable" else 2)
