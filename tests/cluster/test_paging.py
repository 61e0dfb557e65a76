"""A task that outgrows every worker is paged: it runs once, is right, and keeps to the cap."""

import ctypes
import errno
import mmap
import multiprocessing
import operator
import os
import resource
import socket
import struct
import subprocess
import sys
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from slackwater import DataLost, TaskMemoryError, wait
from tests.cluster import chores
from tests.cluster.fleet import Fleet
from tests.cluster.paged_work import confine, noise, random_work
from tests.cluster.rig import MIB, Rig, eventually

CAP = 160 * MIB

pytestmark = pytest.mark.filterwarnings("ignore:a task was stopped")


@pytest.fixture(scope="module")
def rig():
    """Its processes have no privileges, and none of the calls that Docker forbids."""
    with (
        ThreadPoolExecutor(1, initializer=confine) as starter,
        starter.submit(Rig, 2, cap=CAP).result() as rig,
    ):
        yield rig


@pytest.fixture(autouse=True)
def keeps_cap(rig):
    yield
    rig.check_cap()


@pytest.mark.parametrize(("seed", "threads"), [(1, 1), (2, 1), (3, 4)])
def test_random_programs_are_right(rig, seed, threads):
    task = rig.on("0", random_work, seed, 2 * CAP, threads, steps=8)
    assert task.result(120) == random_work(seed, 2 * CAP, threads, steps=8)


def test_a_task_that_has_written_runs_once_and_the_report_has_its_cost(rig, tmp_path):
    def log_and_grow():
        with open(tmp_path / "log", "a") as log:
            log.write("begun")
        return noise(2 * CAP, 1).sum()

    client = rig.connect()
    task = client.submit(log_and_grow)
    assert task.result(120) == noise(2 * CAP, 1).sum()
    assert (tmp_path / "log").read_text() == "begun"
    report = client.report()
    (group,) = report["groups"]
    assert group["paged"] == 1 and group["bytes_paged"] > CAP and group["paging"] > 0
    assert "Paging 1 task that did not fit in memory" in report["summary"]
    (explanation,) = client.ask("explain", name=task.key)
    assert "page" in [each["action"] for each in explanation["decisions"]]


def test_results_that_pass_the_cap_are_taken_on_any_worker(rig):
    made, expected = rig.on("0", noise, 3 * CAP // 2 + 8, 2), noise(3 * CAP // 2 + 8, 2)
    checks = [rig.on(name, zlib.crc32, made) for name in "01"]
    assert [each.result(120) for each in checks] == [zlib.crc32(expected)] * 2
    assert np.array_equal(made.result(120), expected)


def test_a_task_on_such_an_input_runs_again_after_a_crash(rig, tmp_path):
    def crash_once(block):
        if not (tmp_path / "crashed").exists():
            (tmp_path / "crashed").touch()
            os._exit(1)
        return len(block)

    assert rig.on("0", crash_once, rig.on("0", noise, CAP, 7)).result(120) == CAP // 8


def test_inputs_from_another_worker_that_are_too_large_together(rig):
    parts = [rig.on("1", noise, CAP // 4, seed) for seed in range(6)]
    whole = rig.on("0", lambda parts: zlib.crc32(np.concatenate(parts)), parts)
    assert whole.result(120) == zlib.crc32(np.concatenate(rig.client.gather(parts)))


def test_a_program_is_paged_while_its_task_sleeps_on_much_memory(rig):
    def run():
        kept = noise(CAP // 2, 3)
        script = f"print(b'x'.__mul__({2 * CAP}).count(b'x'))"
        return int(subprocess.check_output([sys.executable, "-c", script])), kept.sum()

    assert rig.on("0", run).result(120) == (2 * CAP, noise(CAP // 2, 3).sum())


def test_a_paged_process_keeps_a_result_that_stays(rig):
    kept = rig.on("0", lambda: (threading.Lock(), noise(3 * CAP // 2, 4)))
    wait(kept)
    assert rig.on("0", chores.use, 50).result(120) == 50
    assert rig.on("0", lambda it: it[1].sum(), kept).result(120) == noise(3 * CAP // 2, 4).sum()


def test_a_paged_tasks_timeouts_run_out(rig):
    def wait_in_c():
        kept, (one, _) = noise(3 * CAP // 2, 5), socket.socketpair()
        one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 100_000))
        with pytest.raises(BlockingIOError):
            one.recv(1)
        return len(kept)

    assert rig.on("0", wait_in_c).result(120) == 3 * CAP // 16


def test_a_walk_down_the_columns_of_twice_the_cap(rig):
    def walk():
        rows = noise(2 * CAP, 6).reshape(512, -1)
        return sum(int(rows[:, n].max()) for n in range(0, rows.shape[1] // 4, 16))

    assert rig.on("0", walk).result(120) == walk()


def test_at_the_spill_limit_the_error_names_the_file_and_what_would_help(tmp_path):
    def expand(path):
        pieces = []
        while True:
            pieces.append(path.read_bytes() * MIB)

    (source := tmp_path / "bomb.txt").write_text("x")
    with Rig(1, cap=CAP, spill_limit=2 * CAP) as small:
        words = r"^big: needs .* cap of 160 MiB.*bomb\.txt.*spill limit.*more disk or memory"
        with pytest.raises(TaskMemoryError, match=words):
            small.client.submit(expand, source, key="big").result(120)
        assert small.client.submit(operator.neg, 1).result(60) == -1


def test_a_paged_programs_unbuffered_output_is_whole(rig):
    def run():
        script = f"kept = b'x' * {3 * CAP // 2}\nfor _ in range(50): print('y' * 200_000)"
        return len(subprocess.check_output([sys.executable, "-u", "-c", script]))

    assert rig.on("0", run).result(120) == 50 * 200_001


def test_paged_appends_stay_whole(rig, tmp_path):
    def append(letter):
        kept, line = noise(3 * CAP // 2, 8), letter.encode() * 3 * MIB + b"\n"
        (tmp_path / letter).touch()
        eventually(lambda: all((tmp_path / each).exists() for each in "01"))
        with open(tmp_path / "lines", "ab", buffering=0) as file:
            return [file.write(line) for _ in range(20)], len(kept)

    rig.client.gather([rig.on(name, append, name) for name in "01"])
    with open(tmp_path / "lines", "rb") as lines:
        assert [line == line[:1] * 3 * MIB + b"\n" for line in lines] == [True] * 40


@pytest.mark.parametrize("has_rival", [False, True])
def test_an_append_of_more_than_the_cap_is_whole_or_fails(rig, tmp_path, has_rival):
    def append():
        data, done = noise(3 * CAP // 2, 9), threading.Event()

        def rival():
            while has_rival and not done.is_set():
                file.write(b"x")

        with open(tmp_path / "all", "ab", buffering=0) as file, ThreadPoolExecutor(1) as pool:
            pool.submit(rival)
            return file.write(data), done.set()

    if has_rival:
        with pytest.raises(TaskMemoryError, match="midst of an append"):
            rig.on("0", append).result(120)
    else:
        assert rig.on("0", append).result(120)[0] == 3 * CAP // 2
        assert (tmp_path / "all").read_bytes() == noise(3 * CAP // 2, 9).tobytes()


def test_paged_memory_is_not_locked(rig):
    def lock():
        kept, libc = noise(2 * CAP, 10), ctypes.CDLL(None, use_errno=True)
        kept.sum()
        return libc.mlock(ctypes.c_void_p(kept.ctypes.data), MIB), ctypes.get_errno()

    assert rig.on("0", lock).result(120) == (-1, errno.ENOMEM)


def test_memory_that_could_not_be_cleared_is_not_taken_for_zeros(rig):
    def clear():
        memory = mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE)
        memory.write(b"x" * 8 * MIB)
        noise(2 * CAP, 11).sum()
        ctypes.CDLL(None).slackwater_count_paged_in()  # so that no page-out is due
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            memory.madvise(mmap.MADV_DONTNEED)
        except OSError:
            return 0
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        return memory[MIB]

    assert rig.on("0", clear).result(120) == 0


def test_a_block_grows_rightly_if_maps_lie_below_the_heap(rig):
    script = f"""
kept, grown = b"k" * {3 * CAP // 2}, bytearray()
for _ in range(3):
    grown += b"x" * {20 * MIB}
    kept.count(b"k")
print(grown.count(b"x"))
"""
    words = ["sh", "-c", 'ulimit -s unlimited && exec "$@"', "sh", sys.executable, "-c", script]
    assert int(rig.on("0", subprocess.check_output, words).result(120)) == 60 * MIB


def test_the_files_that_forks_leave_count_for_the_spill_limit():
    def rounds():
        values = noise(3 * CAP // 2, 12)
        for _ in range(6):
            values += 1
            os.waitpid(os.fork() or os._exit(0), 0)

    with (
        Rig(1, cap=CAP, spill_limit=3 * CAP) as small,
        pytest.raises(TaskMemoryError, match="spill limit"),
    ):
        small.client.submit(rounds).result(120)


@pytest.mark.xfail(strict=True, reason="damaged-page-file-goes-unnoticed")
def test_a_damaged_page_file_is_noticed(rig):
    def work():
        kept = b"k" * 2 * CAP
        links = {int(each.name): os.path.realpath(each) for each in os.scandir("/proc/self/fd")}
        (file,) = (number for number, path in links.items() if "slackwater-pages-" in path)
        block, at = mmap.mmap(-1, 4096), 0
        while block[:] != b"k" * 4096:
            at = os.lseek(file, at + 4096, os.SEEK_DATA)
            os.preadv(file, [block], at)
        block[:1] = b"x"
        os.pwrite(file, block, at)
        return kept.count(b"k")

    task = rig.on("0", work)
    assert isinstance(task.exception(120), DataLost) or task.result() == 2 * CAP


def test_a_task_is_paged_beside_its_idle_forks():
    def work():
        first = np.ones(32_000_000)
        with multiprocessing.get_context("fork").Pool(2) as pool:
            return sum(pool.map(abs, range(4))) + first.sum() + np.ones(32_000_000).sum()

    with Rig(1, cap=2 * CAP) as rig:
        assert rig.client.submit(work).result(120) == 64_000_006


def test_a_task_goes_to_a_worker_that_has_the_disk_to_page_it(tmp_path):
    def total():
        eventually((tmp_path / "go").exists)
        return float(np.ones(300 << 17).sum())

    with Fleet(tmp_path) as fleet:
        client = fleet.start(1, flags=["--spill-limit=1MiB"])
        task = client.submit(total)
        eventually(client.call_stack)
        fleet.worker("sound", machine=1)
        client.wait_for_workers(2, timeout=120)
        (tmp_path / "go").touch()
        assert task.result(120) == 300 << 17
