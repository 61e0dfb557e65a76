"""Counters of page faults hold a task to its limit, with neither ticks nor a guard."""

import ctypes
import mmap
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from task.fake_worker import CannotFit
from task.test_memory import PR_TASK_PERF_EVENTS_DISABLE, compiled

from slackwater.config.limits import GIB, MIB
from slackwater.runtime.measures import process_tree
from slackwater.runtime.worker.guard import the_guard
from tests.deploy.processes import eventually

SLACK = 16 * MIB  # of the fake worker's cap
SOURCE = r"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_barrier_t ready;
static size_t each;

void refuse_counters(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_perf_event_open, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps});
}

static void *fill(void *start) {
    sigset_t all;
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, NULL);
    pthread_barrier_wait(&ready);
    return memset(start, 1, each);
}

void burst(int count) {
    pthread_t thread;
    char *reserve = mmap(0, 1L << 32, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int number = 1; number < NSIG; number++) signal(number, SIG_DFL);
    each = (512 << 20) / count;
    pthread_barrier_init(&ready, NULL, count);
    for (int at = 1; at < count; at++) pthread_create(&thread, NULL, fill, reserve + at * each);
    fill(reserve), sleep(10);
}
"""


def here(path, threads):
    ctypes.CDLL(path).burst(threads)


def in_a_fork(path, threads):
    os.wait() if os.fork() else here(path, threads)


def in_a_program(path, threads):
    subprocess.run([sys.executable, "-c", f"import ctypes; ctypes.CDLL({path!r}).burst({threads})"])


def is_asleep(root):
    threads = (each for pid in process_tree(root) for each in Path(f"/proc/{pid}/task").iterdir())
    try:
        return all(") S " in (each / "stat").read_text() for each in threads)
    except (FileNotFoundError, ProcessLookupError):  # one has just ended, so it was awake
        return False


@pytest.fixture
def no_guard(worker):
    os.kill(guard := the_guard()._process.pid, signal.SIGSTOP)
    yield
    os.kill(guard, signal.SIGCONT)


@pytest.mark.usefixtures("no_guard")
@pytest.mark.parametrize("threads", [1, 32, 200])
@pytest.mark.parametrize("way", [here, in_a_fork, in_a_program])
def test_threads_that_fill_at_once_stop_within_the_slack(worker, tmp_path, way, threads):
    path, worker.most = str(compiled(SOURCE, tmp_path)), worker.held + 160 * MIB
    with pytest.raises(CannotFit):
        worker.run(lambda: way(path, threads))
    eventually(lambda: is_asleep(worker.process.pid))
    assert 64 * MIB < worker.held_by_tree() < worker.gate.limit + SLACK


@pytest.mark.usefixtures("no_guard")
@pytest.mark.parametrize("call", ["read", "pread"])
def test_so_do_threads_that_read_a_file_into_a_reserve(worker, tmp_path, call):
    (path := tmp_path / "data").write_bytes(bytes(16 * MIB))

    def task():
        reserve, ready = mmap.mmap(-1, 4 * GIB, mmap.MAP_PRIVATE), threading.Barrier(32)

        def read(index):
            start = ctypes.byref(ctypes.c_char.from_buffer(reserve, index * 64 * MIB))
            file, function = os.open(path, os.O_RDONLY), getattr(ctypes.CDLL(None), call)
            ready.wait()
            return function(file, start, ctypes.c_long(64 * MIB), ctypes.c_long(0))

        with ThreadPoolExecutor(32) as pool:
            return set(pool.map(read, range(32)))

    worker.most = worker.held + 160 * MIB
    with pytest.raises(CannotFit):
        worker.run(task)
    eventually(lambda: is_asleep(worker.process.pid))
    assert 64 * MIB < worker.held_by_tree() < worker.gate.limit + SLACK


@pytest.mark.usefixtures("no_guard")
@pytest.mark.parametrize("is_counted", [True, False])
def test_so_does_a_thread_that_blocks_its_signals(worker, is_counted):
    def task():
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        if not is_counted:
            ctypes.CDLL(None).prctl(PR_TASK_PERF_EVENTS_DISABLE)
        reserve = mmap.mmap(-1, 4 * GIB, mmap.MAP_PRIVATE)
        ctypes.memset(ctypes.byref(ctypes.c_char.from_buffer(reserve)), 1, 160 * MIB)
        return len(bytearray(16 * MIB))

    worker.most = worker.held + 96 * MIB
    with pytest.raises(CannotFit):
        worker.run(task)
    assert worker.held_by_tree() < worker.gate.limit + SLACK


@pytest.mark.usefixtures("no_guard")
@pytest.mark.parametrize("threads", [4, 400])
@pytest.mark.parametrize("way", [here, in_a_fork, in_a_program])
def test_so_do_many_threads_that_are_not_counted(worker, tmp_path, way, threads):
    def task():
        ctypes.CDLL(path).refuse_counters()
        way(path, threads)

    path, worker.most = str(compiled(SOURCE, tmp_path)), worker.held + 160 * MIB
    with pytest.raises(CannotFit):
        worker.run(task)
    eventually(lambda: is_asleep(worker.process.pid))
    assert worker.held_by_tree() < worker.gate.limit + SLACK


def test_a_thread_keeps_no_descriptor_and_leaves_no_counter(worker):
    def task():
        def count():
            files = (os.path.realpath(each) for each in Path("/proc/self/fd").iterdir())
            maps = Path("/proc/self/maps").read_text()
            return sum("perf_event" in each for each in files), maps.count("perf_event")

        before = count()
        with ThreadPoolExecutor(1) as pool:
            return before, pool.submit(count).result()

    worker.run(lambda: None)  # which starts the process's own threads
    eventually(lambda: is_asleep(worker.process.pid))
    (files, counters), during = worker.run(task)
    assert (files, during) == (0, (0, counters + 1))
    maps = Path(f"/proc/{worker.process.pid}/maps")
    eventually(lambda: maps.read_text().count("perf_event") == counters)


def test_libc_still_has_its_signal(worker):
    """It sends that to every thread, and waits for them, when one sets the process's group."""

    def task():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(os.setgid, os.getgid()).result()
            return os.setgid(os.getgid())

    assert worker.run(task) is None


AS_GO = r"""
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

void signal_without_libc(int number) {
    static long storage[8];
    syscall(SYS_getpid), syscall(SYS_arch_prctl, 0x1002 /* ARCH_SET_FS */, storage);
    syscall(SYS_tgkill, syscall(SYS_getpid), syscall(SYS_gettid), number);
    syscall(SYS_exit_group, 0);
}
"""


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="Go leaves libc's storage elsewhere")
@pytest.mark.parametrize("number", [signal.SIGURG, signal.SIGCONT])
def test_a_program_may_replace_its_threads_storage_as_go_does(worker, tmp_path, number):
    path = str(compiled(AS_GO, tmp_path))
    code = f"import ctypes; ctypes.CDLL({path!r}).signal_without_libc({number:d}); exit(1)"
    assert worker.run(lambda: subprocess.call([sys.executable, "-c", code])) == 0
