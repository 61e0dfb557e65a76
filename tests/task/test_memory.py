"""A task waits for memory at the gate, whichever way it takes it, and runs once."""

import contextlib
import ctypes
import mmap
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from task.fake_worker import CannotFit

from slackwater.config.limits import GIB, MIB
from slackwater.protocol.base import Cause
from slackwater.protocol.slots import Raised, Result
from slackwater.runtime.worker.guard import the_guard
from tests.deploy.processes import eventually

SIZE = 96 * MIB
SAMPLED = 24 * MIB  # by which memory that no call announces may pass the limit
PR_TASK_PERF_EVENTS_DISABLE = 31
FILL = f"import time; x = [b'1' * 2**20 for _ in range({SIZE // MIB})]; time.sleep(0.05)"


def touch(block):
    for at in range(0, len(block), mmap.PAGESIZE):
        block[at] = 1
    time.sleep(0.02)


def in_threads():
    with ThreadPoolExecutor(4) as pool:
        return len(list(pool.map(bytearray, [SIZE // 4] * 4)))


def in_a_fork():
    if (child := os.fork()) == 0:
        touch(bytearray(SIZE))
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


def copied_on_write(by_child):
    block = bytearray(b"1") * (SIZE // 2)
    done, finish = os.pipe()
    if (child := os.fork()) == 0:
        touch(block) if by_child else os.read(done, 1)
        os._exit(0)
    if not by_child:
        touch(block)
        os.write(finish, b"x")
    assert os.waitpid(child, 0)[1] == 0


def on_a_stack():
    def descend(depth):
        return depth and next(map(descend, [depth - 1]))

    sys.setrecursionlimit(10**6)
    threading.stack_size(GIB)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(descend, 4000 if sys.version_info >= (3, 12) else 150_000)
    touch(bytearray(SIZE))


def in_a_file(write):
    path = f"/dev/shm/slackwater-test-{os.getpid()}"
    with open(path, "w+b", buffering=0) as file:
        os.unlink(path)
        write(file)
        time.sleep(0.02)


def map_from_c(file):
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    file.truncate(SIZE)
    address = libc.mmap(None, ctypes.c_size_t(SIZE), 3, mmap.MAP_SHARED, file.fileno(), None)
    ctypes.memset(address, 1, SIZE)


def in_system_v():
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    segment = libc.shmget(0, ctypes.c_size_t(SIZE), 0o600)
    address = libc.shmat(segment, None, 0)
    libc.shmctl(segment, 0, None)  # IPC_RMID, which takes effect when the process ends
    touch((ctypes.c_ubyte * SIZE).from_address(address))


def resized(file):
    file.truncate(mmap.PAGESIZE)
    with mmap.mmap(file.fileno(), 0) as block:
        block.resize(SIZE)
        touch(block)


def stop_counting_faults():
    """As where the kernel gives no counter."""
    assert ctypes.CDLL(None).prctl(PR_TASK_PERF_EVENTS_DISABLE) == 0


def without_ticks(function):
    def call():
        signal.signal(signal.SIGURG, signal.SIG_IGN)
        stop_counting_faults()
        function()

    return call


def in_a_reserve():
    touch(memoryview(mmap.mmap(-1, 4 * GIB, mmap.MAP_PRIVATE))[:SIZE])


def with_signals_blocked():
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    stop_counting_faults()
    in_a_reserve()


def growing_text():
    text = ""
    for _ in range(SIZE // 8192):
        text += "x" * 8192


WAYS = {
    "numpy": lambda: np.ones(SIZE, "B").sum(),
    "small objects": lambda: len([str(number) for number in range(SIZE // 64)]),
    "realloc": growing_text,
    "threads": in_threads,
    "a thread's stack": on_a_stack,
    "an allocator's reserve": in_a_reserve,
    "a fork": in_a_fork,
    "pages that a fork copies": lambda: copied_on_write(by_child=True),
    "pages that its parent copies": lambda: copied_on_write(by_child=False),
    "a program": lambda: subprocess.run([sys.executable, "-c", FILL], check=True).returncode,
    "a program without the gate": lambda: subprocess.check_call(
        [sys.executable, "-c", FILL], env={}
    ),
    "a shared map": lambda: touch(mmap.mmap(-1, SIZE)),
    "a shared map made in C": lambda: in_a_file(map_from_c),
    "a file in memory": lambda: in_a_file(
        lambda f: [f.write(bytes(4096)) for _ in range(SIZE // 4096)]
    ),
    "one long write": lambda: in_a_file(lambda file: file.write(bytes(SIZE))),
    "blocked signals": with_signals_blocked,
    # Only the guard sees the rest.
    "writev": lambda: in_a_file(
        lambda f: [os.writev(f.fileno(), [bytes(MIB)]) for _ in range(SIZE // MIB)]
    ),
    "a map that is resized": lambda: in_a_file(resized),
    "System V memory": in_system_v,
    "a fork's copies, with no ticks": without_ticks(lambda: copied_on_write(by_child=True)),
    "a fork that becomes a program without the gate": lambda: os.spawnve(
        os.P_WAIT, sys.executable, [sys.executable, "-c", FILL], {}
    ),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_task_waits_for_memory_and_runs_once(worker, runs, way):
    def task():
        runs.note()
        WAYS[way]()
        return "done"

    worker.run(lambda: np.zeros(1))
    before, worker.most = worker.held, 300 * MIB
    assert worker.run(task) == "done"
    assert str(runs) == "x"
    assert max(need.wanted for need in worker.waits) > before + SIZE - SAMPLED
    assert worker.overshoot < SAMPLED


@pytest.mark.parametrize("way", WAYS)
def test_nothing_grows_while_the_worker_does_not_answer(worker, way):
    worker.run(lambda: np.zeros(1))
    worker.most = limit = worker.held + 56 * MIB
    with pytest.raises(CannotFit):
        worker.run(lambda: WAYS[way]() and None)
    time.sleep(0.1)
    assert worker.held_by_tree() < limit + SAMPLED


def block_every_signal():
    """Even the one that libc keeps unblocked, so that only the guard is left."""
    call, mask = {"x86_64": 14, "aarch64": 135}[os.uname().machine], ctypes.c_uint64(-1)
    assert ctypes.CDLL(None).syscall(call, signal.SIG_BLOCK, ctypes.byref(mask), None, 8) == 0


def test_what_one_thread_waits_for_is_no_cover_for_another(worker):
    def task():
        libc, block = ctypes.CDLL(None), mmap.mmap(-1, 4 * GIB, mmap.MAP_PRIVATE)
        start, thread = ctypes.byref(ctypes.c_char.from_buffer(block)), ctypes.c_void_p()
        libc.pthread_create(ctypes.byref(thread), None, libc.malloc, ctypes.c_size_t(4 * SIZE))
        block_every_signal()
        ctypes.memset(start, 1, 2 * SIZE)
        time.sleep(60)

    worker.run(lambda: np.zeros(1))
    worker.most = limit = worker.held + 96 * MIB
    with pytest.raises(CannotFit):
        worker.run(task)
    time.sleep(0.4)
    assert worker.held_by_tree() < limit + SAMPLED


@pytest.mark.skipif(not os.path.isdir("/sys/kernel/mm/transparent_hugepage"), reason="has none")
def test_only_what_is_charged_gets_huge_pages_where_the_slack_is_small(worker):
    def advice_for(address):
        with open("/proc/self/smaps") as smaps:
            maps = re.findall(r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", smaps.read())
        (flags,) = (flags for start, end, flags in maps if int(start, 16) <= address < int(end, 16))
        return {"hg", "nh"}.intersection(flags.split())  # asked for, and forbidden

    def task():
        array, reserve = np.empty(SIZE, "B"), mmap.mmap(-1, GIB, mmap.MAP_PRIVATE)
        reserve.madvise(mmap.MADV_HUGEPAGE)
        blocks = array, np.frombuffer(reserve, "B")
        return [advice_for(each.ctypes.data + MIB) for each in blocks]

    assert worker.run(task) == [{"hg"}, {"nh"}]


def idle_threads():
    with ThreadPoolExecutor(600) as pool:
        return len(list(pool.map(time.sleep, [0.3] * 600)))


def pool_of_forks():
    import multiprocessing

    held = np.ones(64 * MIB, "B")
    with multiprocessing.get_context("fork").Pool(16) as pool:
        return sum(pool.map(abs, range(10))) + int(held[0])


RESERVES = {
    "600 thread stacks": idle_threads,
    "what 16 forks share": pool_of_forks,
    "untouched arrays": lambda: len([np.zeros(100 * MIB, "B") for _ in range(20)]),
    "many small untouched arrays": lambda: len([np.zeros(3 * MIB, "B") for _ in range(300)]),
    "an untouched map": lambda: len(mmap.mmap(-1, 16 * GIB, mmap.MAP_PRIVATE)),
}


@pytest.mark.parametrize("name", RESERVES)
def test_what_is_reserved_and_not_touched_does_not_stop_a_task(worker, name):
    assert worker.run(RESERVES[name]) > 0


def test_what_an_ended_or_sleeping_child_has_freed_is_not_counted(worker):
    def task():
        code = f"import sys; x = b'1' * {SIZE}; del x; print(flush=True); sys.stdin.read()"
        with contextlib.ExitStack() as children:
            for _ in range(3):
                subprocess.run([sys.executable, "-c", FILL], check=True)
                child = subprocess.Popen([sys.executable, "-c", code], stdin=-1, stdout=-1)
                children.enter_context(child).stdout.readline()
        return "done"

    assert worker.run(task) == "done"


def test_a_thread_that_outlives_its_task_waits_too(worker):
    go = worker.files / "go"

    def grow():
        while not go.exists():
            time.sleep(0.01)
        touch(bytearray(SIZE))

    worker.run(lambda: threading.Thread(target=grow).start(), grant=150 * MIB)
    go.touch()
    eventually(lambda: worker.gate.is_over)
    time.sleep(0.25)  # in which it would fill the block, if it did not wait
    assert worker.gate.is_over and worker.held_by_tree() <= worker.held


def test_an_import_waits_like_anything_else(worker, runs):
    (worker.files / "heavy.py").write_text("table = b'x' * (60 << 20)")
    assert worker.run(lambda: runs.note() or len(__import__("heavy").table)) == 60 * MIB
    assert str(runs) == "x" and worker.overshoot < MIB


def test_only_a_block_larger_than_the_cap_is_refused(worker):
    def probe():
        with contextlib.suppress(MemoryError):
            return len(np.empty(2 * GIB, "B"))

    assert worker.run(probe) is None
    assert isinstance(worker.run(lambda: bytearray(2 * GIB)), MemoryError)
    assert worker.end.failure.cause == Cause.MEMORY


def test_a_memory_error_raised_by_hand_is_the_tasks_own(worker):
    def refuse():
        raise MemoryError("too big for me")

    assert str(worker.run(refuse)) == "too big for me"
    assert worker.end.failure.cause == Cause.RAISED


def test_a_process_is_charged_only_for_what_it_touches_once_its_task_is_over(worker):
    worker.run(lambda: __import__("scipy.linalg").linalg.inv(np.eye(200) @ np.eye(200)))
    assert 0 <= worker.held - worker.held_by_tree() < 2 * MIB


def test_a_tick_after_a_task_takes_no_credit(worker):
    pid = worker.run(os.getpid)
    worker.gate.allow(worker.held + 64 * MIB, denied=False)
    os.kill(pid, signal.SIGURG)
    time.sleep(0.1)
    assert worker.gate.lower().size < worker.held + 2 * MIB


def test_the_tick_interrupts_no_system_call(worker):
    def task():
        libc, spinning = ctypes.CDLL(None), [True]
        threading.Thread(target=lambda: all(iter(lambda: spinning[0], False))).start()
        outcomes = {sum(range(20_000)) and libc.usleep(500) for _ in range(40)}
        spinning[0] = False
        return outcomes

    assert worker.run(task) == {0}


def test_the_arena_is_left_out_of_core_dumps(worker):
    def flags():
        with open("/proc/self/smaps") as smaps:
            return (
                smaps.read().split("memfd:slackwater-arena")[1].split("VmFlags:")[1].split("\n")[0]
            )

    assert "dd" in worker.run(flags).split()


def test_freed_heap_is_reused_without_asking_and_is_not_counted_as_the_tasks(worker):
    def task():
        return len([np.ones(SIZE // 4, "B") for _ in range(4)])

    worker.run(task)
    assert worker.gate.lower().free_heap == pytest.approx(SIZE, abs=4 * MIB)
    assert worker.run(task, grant=16 * MIB) == 4 and not worker.waits


def test_freed_heap_never_stands_in_the_way_of_a_block_that_fits(worker):
    worker.run(lambda: setattr(os, "pinned", [bytearray(SIZE // 2), bytearray(MIB)][1]))
    worker.most = worker.held - SIZE // 2 + 2 * SIZE + 8 * MIB
    assert worker.run(lambda: len(b"x" * 2 * SIZE)) == 2 * SIZE


@pytest.mark.parametrize("turn", range(4))
def test_nor_does_it_if_another_thread_measures_while_it_is_given_back(worker, turn):
    def start():
        libc, lock = ctypes.CDLL(None), ctypes.byref(ctypes.c_int())
        libc.pthread_spin_init(lock, 0), libc.pthread_spin_lock(lock)
        threading.Thread(target=libc.pthread_spin_lock, args=[lock]).start()  # ticks, with no GIL
        os.pinned = [bytearray(SIZE // 2), bytearray(MIB)][1]

    worker.run(start)
    worker.most = worker.held - SIZE // 2 + 2 * SIZE + 8 * MIB
    assert worker.run(lambda: len(b"x" * 2 * SIZE)) == 2 * SIZE


def test_zeros_from_used_heap_are_zeros(worker):
    def task():
        for size in (SIZE // 4, SIZE // 2 + 5, SIZE // 8 + 1):
            np.ones(SIZE // 4, "B")
            assert not np.zeros(size, "B").any()

    assert worker.run(task) is None


def test_what_a_parent_frees_is_still_counted_while_its_fork_has_it(worker):
    def task():
        block = bytearray(b"1") * SIZE
        if not os.fork():
            time.sleep(60)
        del block
        time.sleep(0.01)

    worker.run(task)
    assert worker.gate.lower(thoroughly=True).size > SIZE


def test_heap_that_was_only_read_is_not_taken_to_be_warm(worker):
    def task():
        assert not np.zeros(SIZE // 2, "B").any()  # which maps the kernel's one page of zeros
        return len(np.ones(SIZE // 2, "B"))

    worker.run(lambda: np.zeros(1))
    worker.run(task)
    assert worker.overshoot < MIB


@pytest.mark.parametrize("is_trimmed", [True, False], ids=["trimmed", "discarded"])
def test_heap_that_has_lost_its_pages_is_no_longer_taken_to_be_warm(worker, is_trimmed):
    def task():
        libc, block = ctypes.CDLL(None), np.ones(SIZE // 4, "B")
        os.pinned = np.ones(SIZE // 4, "B")  # so that the heap's end stays where it is
        del block  # which is found to have all its pages
        if is_trimmed:
            libc.malloc_trim(0)
        block = np.empty(SIZE // 4, "B")
        if not is_trimmed:
            start = ctypes.c_size_t(block.ctypes.data + -block.ctypes.data % mmap.PAGESIZE)
            libc.madvise(start, ctypes.c_size_t(SIZE // 4 - MIB), mmap.MADV_DONTNEED)

    worker.run(task)
    assert worker.gate.lower().free_heap < SIZE // 8


def test_shared_memory_that_is_mapped_many_times_is_charged_once(worker):
    def fill_and_map_again(file):
        file.truncate(SIZE)
        maps = [mmap.mmap(file.fileno(), SIZE - skip, offset=skip) for skip in (0, 0, MIB, 2 * MIB)]
        touch(maps[0])

    assert worker.run(lambda: in_a_file(fill_and_map_again)) is None
    assert max(need.wanted for need in worker.waits) < 1.5 * SIZE


def test_a_map_made_during_a_survey_is_not_asked_for_until_the_next(worker, monkeypatch):
    worker.run(lambda: np.zeros(1))
    gate, survey = worker.gate, worker.gate._native.slackwater_survey

    def survey_and_miss_a_map(*arguments):
        found = survey(*arguments)
        gate._page.shared += SIZE  # as mmap announces one, even of memory that is counted already
        return found

    before = gate.need().wanted
    monkeypatch.setattr(gate._native, "slackwater_survey", survey_and_miss_a_map)
    need = gate.need()
    assert need.least <= need.wanted < before + SIZE // 2


def test_a_stopped_task_goes_on_when_its_guard_has_been_replaced(worker):
    worker.run(lambda: np.zeros(1))
    worker.most = worker.held + 56 * MIB
    with pytest.raises(CannotFit):
        worker.run(with_signals_blocked)
    the_guard()._process.kill()
    the_guard()._process.wait()
    the_guard().revive()
    worker.most = 300 * MIB
    worker.gate.allow(worker.most, denied=False)
    while not isinstance(end := worker.receive(), Result | Raised):
        pass
    assert isinstance(end, Result)


def compiled(source, folder):
    library = str(folder / "libdriver.so")
    command = ["cc", "-shared", "-fPIC", "-pthread", "-x", "c", "-", "-o", library]
    subprocess.run(command, input=source, text=True, check=True)
    return library


def test_a_fork_that_is_terminated_at_once_ends(worker, tmp_path):
    # This runs in the child before it is told to obey: the worst moment for the signal.
    # Python can't run there, as it might wait for ever to hand the GIL to a thread that is gone.
    source = """#include <pthread.h>
        #include <signal.h>
        #include <unistd.h>
        static void terminate(void) { kill(getpid(), SIGTERM); }
        void start(void) { pthread_atfork(0, 0, terminate); }"""
    library = compiled(source, tmp_path)

    def task():
        ctypes.CDLL(library).start()
        if (child := os.fork()) == 0:
            os._exit(0)
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

    assert worker.run(task) == -signal.SIGTERM


def test_threads_of_an_unknown_library_forbid_forking_and_numpys_do_not(worker, tmp_path):
    source = """#include <pthread.h>
        int pause(void);
        static void *idle(void *unused) { for (;;) pause(); }
        void start(void) { pthread_t thread; pthread_create(&thread, 0, idle, 0); }"""
    library = compiled(source, tmp_path)

    def task():
        from slackwater.task.process.forking import foreign_pool

        os.environ["OPENBLAS_NUM_THREADS"] = "2"
        __import__("numpy").ones((300, 300)) @ __import__("numpy").ones((300, 300))
        before = foreign_pool()
        ctypes.CDLL(library).start()
        return before, foreign_pool()

    assert worker.run(task) == ("", "libdriver.so")


def test_programs_that_a_task_starts_may_have_a_heap_for_each_thread(worker):
    assert "MALLOC_ARENA_MAX" not in worker.run(lambda: subprocess.getoutput("env"))


def test_a_task_that_can_be_stopped_is_not_killed_however_full_its_node_is(worker):
    worker.gate._page.largest = 160 * MIB
    ballast = b"1" * 160 * MIB  # this process stands for the worker
    assert worker.run(with_signals_blocked) is None and ballast


def test_a_fork_that_has_yet_to_report_is_not_charged_for_what_its_parent_frees(worker):
    def task():
        block, libc = bytearray(b"1") * SIZE, ctypes.PyDLL(None)
        if not os.fork():
            time.sleep(60)
        if not libc._Fork():  # which skips the gate, as if it were still waiting for a core
            libc.pause()
        del block
        time.sleep(0.01)

    worker.run(task)
    assert SIZE < worker.gate.lower(thoroughly=True).size < 1.5 * SIZE
