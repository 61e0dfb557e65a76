"""Locks, semaphores, events, variables and queues, as users meet them on a real cluster."""

import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from dask.base import tokenize

from slackwater import Client, ClusterError, LocalCluster
from slackwater.cli import main
from slackwater.client import receipts
from slackwater.client.coordination import Event, Lock, MultiLock, Queue, Semaphore, Variable


@pytest.fixture
def other(cluster):
    with Client(cluster, set_as_default=False) as other:
        yield other


def test_a_lock_has_one_holder(client, other):
    mine, theirs = Lock(("file", 1), client), Lock(("file", 1), other)
    with mine:
        assert theirs.locked() and not theirs.acquire(False) and not theirs.acquire(timeout="20ms")
        with pytest.raises(RuntimeError, match="not held"):
            theirs.release()
    assert theirs.acquire(blocking=False)
    other.close()
    assert mine.acquire(timeout=30) and mine.release() and not mine.locked()
    copy = pickle.loads(pickle.dumps(mine))
    assert copy.name == mine.name and tokenize(copy) == tokenize(mine) != tokenize(Lock())


def test_an_operator_lists_and_clears_what_is_in_use(cluster, client, other, capsys):
    def shared(*arguments):
        status = main(["shared", "--address", cluster.scheduler_address, *arguments])
        return status, capsys.readouterr().out

    Lock("stuck", other).acquire(), Variable("old", client).set(1)
    assert f"lock 'stuck': held by {client.name}'s process {os.getpid()} on" in shared()[1]
    assert "stuck" not in shared("--clear", "lock", "stuck")[1]
    assert [shared("--clear", "variable 'old'")[0] for _ in range(2)] == [0, 1]


def test_semaphores_and_multi_locks_count_their_holders(client, other):
    gate = Semaphore(2, client=client)
    assert [gate.acquire(timeout=0) for _ in range(3)] == [True, True, False]
    with pytest.raises(ClusterError, match="max_leases=2, not 3"):
        Semaphore(3, gate.name, other).acquire()
    assert gate.get_value() == 2 and not gate.close() and gate.get_value() == 0
    with MultiLock(["a", "b"], client):
        theirs = MultiLock(["b", "c"], other)
        assert not theirs.acquire(False) and theirs.acquire(num_locks=1) and theirs.locked()


def test_events_variables_and_queues_carry_values_and_futures(client, other):
    event, variable, queue = Event(client=client), Variable(client=client), Queue(None, client, 2)
    assert not event.wait(0.01) and not event.is_set()
    threading.Timer(0.05, Event(event.name, other).set).start()
    assert event.wait() and event.is_set() and not event.clear() and not event.is_set()

    with pytest.raises(TimeoutError):
        variable.get(timeout=0.01)
    Variable(variable.name, other).set(other.submit(bytes, 100_000))
    theirs = Queue(queue.name, other)
    theirs.put(other.scatter(7)), theirs.put({"a": (1, None)})
    with pytest.raises(TimeoutError, match="still full"):
        theirs.put(3, timeout=0.01)
    with pytest.raises(ClusterError, match="scatter it"):
        variable.set(bytes(17 << 20))
    other.close()
    assert variable.get().result() == bytes(100_000) and queue.qsize() == 2
    future, value = queue.get(batch=2)
    assert (future.result(), value, queue.get(batch=True)) == (7, {"a": (1, None)}, [])
    variable.delete(), queue.close()


def test_a_killed_holders_lock_passes_on(cluster, client):
    script = (
        "import sys, slackwater; from slackwater.client.coordination import Lock\n"
        "client = slackwater.Client(sys.argv[1]); print(Lock('k').acquire(), flush=True); input()"
    )
    command = [sys.executable, "-c", script, cluster.scheduler_address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"True\n"
        holder.send_signal(signal.SIGSTOP)
        assert not Lock("k", client).acquire(timeout=0.5)
        holder.kill()
        assert (lock := Lock("k", client)).acquire(timeout=30) and lock.release()


def test_all_of_it_outlives_the_scheduler():
    def count(client):
        for _ in range(30):
            with Lock("total", client):
                total = Variable("total", client)
                total.set(seen := total.get() + 1)
                Queue("seen", client).put(seen)

    with LocalCluster(n_workers=0) as cluster, ThreadPoolExecutor() as pool:
        clients = [Client(cluster, set_as_default=False) for _ in range(3)]
        Variable("total", clients[0]).set(0)
        counting, got = pool.map(count, clients), []
        while len(got) < 90:
            got.append(Queue("seen", clients[0]).get(timeout=60))
            if len(got) in (20, 50):
                os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        assert list(counting) and got == list(range(1, 91))
        for client in clients:
            client.close()


def test_functions_run_beside_the_scheduler_in_a_process_that_lasts(cluster, other):
    def ends(pid):
        deadline = time.monotonic() + 30
        while os.path.exists(f"/proc/{pid}") and time.monotonic() < deadline:
            time.sleep(0.02)
        return not os.path.exists(f"/proc/{pid}")

    run = other.run_on_scheduler
    first = run(os.getpid)
    assert run(os.getppid) == cluster.scheduler_process.pid and run(os.getpid) == first
    with pytest.raises(ZeroDivisionError):
        run(lambda: 1 / 0)
    with pytest.raises(TypeError, match="no dask_scheduler"):
        run(lambda dask_scheduler: None)
    with pytest.raises(ClusterError, match="ended mid-call"):
        run(os._exit, 1)
    second = run(os.getpid)
    other.close()
    assert ends(first) and ends(second)


def test_only_a_call_with_a_timeout_gives_up_on_a_scheduler_that_is_away(
    cluster, client, monkeypatch
):
    monkeypatch.setattr(receipts, "ANSWER_SECONDS", 0.0)
    monkeypatch.setattr(receipts, "BRIEF_SECONDS", 0.0)
    queue, lock = Queue(client=client), Lock(client=client)
    with ThreadPoolExecutor(3) as pool:
        os.kill(cluster.scheduler_process.pid, signal.SIGSTOP)
        try:
            calls = [pool.submit(queue.put, 1), pool.submit(lock.acquire, blocking=False)]
            with pytest.raises(TimeoutError, match="no answer"):
                queue.put(2, timeout=0.2)
        finally:
            os.kill(cluster.scheduler_process.pid, signal.SIGCONT)
    assert [call.result() for call in calls] == [None, True]
    assert queue.get(batch=True) == [1] and lock.release()


def test_a_lock_is_kept_and_released_across_the_loss_of_a_session(cluster, client):
    with Client(cluster, set_as_default=False) as holder:
        kept, released = Lock(client=holder), Lock(client=holder)
        kept.acquire(), released.acquire()
        lost = holder.session
        lost._acknowledged = lost._seq = 1_000  # so the scheduler's record is not this session's
        holder.link._loop.call_soon_threadsafe(holder.link._channel.abort)
        released.release()
        assert Lock(released.name, client).acquire(timeout=30)
        while holder.link.session is lost or holder.status != "running":
            time.sleep(0.01)
        assert not Lock(kept.name, client).acquire(timeout=0.1)
    assert Lock(kept.name, client).acquire(timeout=30)
