import os
import pickle
import signal
import subprocess
import sys
import traceback
import warnings

import numpy as np
import pytest
from task.fake_worker import CARRIED, Died, step

from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import Cause
from slackwater.protocol.slots import DISK_FAILED_EXIT, NeedOutput
from slackwater.task.environment import task_environment


def test_a_chain_carries_values_between_steps(worker):
    inputs = [worker.place(2), worker.place(10)]
    steps = step(lambda x: x + 1, 0), step(lambda x, y: x * y, CARRIED, 1)
    assert worker.run(*steps, inputs=inputs) == 30
    assert worker.end.data is not None


def test_the_process_starts_small(worker):
    loaded = worker.run(lambda: sorted(sys.modules))
    assert not {"asyncio", "dask", "numpy"} & set(loaded)
    assert worker.usage.resident < 16 * MIB


@pytest.mark.parametrize(("room", "to_disk"), [(4 * MIB, False), (0, False), (0, True)])
def test_results_go_where_they_are_told(worker, room, to_disk):
    def make():
        return [np.arange(300_001), *(np.full(40, i) for i in range(1500))]

    result = worker.run(make, grant=32 * MIB, room=room, to_disk=to_disk)
    assert all(np.array_equal(*pair) for pair in zip(result, make(), strict=True))
    assert len(worker.needs(NeedOutput)) == (room == 0)


def test_a_failing_disk_ends_the_process(worker):
    worker.spill.unlink()
    with pytest.raises(Died, match=str(DISK_FAILED_EXIT)):
        worker.run(lambda: bytes(8 * KIB), to_disk=True)


def test_an_exception_names_its_step(worker):
    def divide(x):
        return 1 / x

    error = worker.run(step(lambda: 0, name="first"), step(divide, CARRIED, name="second"))
    assert isinstance(error, ZeroDivisionError)
    assert (worker.end.failure.task, worker.end.failure.cause) == ("second", Cause.RAISED)
    assert traceback.extract_tb(error.__traceback__)[-1].name == "divide"


def test_exiting_is_an_exception_like_any_other(worker):
    assert worker.run(lambda: sys.exit(3)).code == 3
    assert worker.run(lambda: 1) == 1


def test_an_unpicklable_result_stays_and_is_explained_elsewhere(worker):
    with pytest.raises(pickle.PicklingError, match=r"result can't be pickled .*_thread.lock"):
        worker.run(lambda: __import__("threading").Lock())
    assert worker.end.stays


def test_a_missing_module_is_named(worker):
    error = worker.run(lambda: __import__("not_installed"))
    assert isinstance(error, ModuleNotFoundError)
    assert "not_installed" in worker.end.failure.text


def test_stop_signals_are_ignored_but_children_obey_them(worker):
    def stop_a_child():
        child = subprocess.Popen(["sleep", "60"])
        child.terminate()
        return child.wait()

    worker.process.send_signal(signal.SIGTERM)
    worker.process.send_signal(signal.SIGINT)
    assert worker.run(stop_a_child) == -signal.SIGTERM


def test_a_forked_child_cannot_answer_for_the_task(worker):
    def fork():
        if child := os.fork():
            os.waitpid(child, 0)
        return "parent" if child else "child"

    assert [worker.run(fork), worker.run(lambda: "next")] == ["parent", "next"]


def test_it_dies_with_its_worker(tmp_path):
    code = f"""
import os, time
from task.fake_worker import FakeWorker
worker = FakeWorker({str(tmp_path)!r})
worker.run(lambda: (os.kill(os.getppid(), 9), time.sleep(600)))
"""
    tests = os.path.dirname(os.path.dirname(__file__))
    # Reading to the end returns only once the task process has closed its output too.
    ended = subprocess.run([sys.executable, "-c", code], cwd=tests, capture_output=True, timeout=60)
    assert ended.returncode == -signal.SIGKILL


def test_prints_and_warnings_reach_the_worker(worker):
    def talk():
        print("héllo", 1)
        print("careful", file=sys.stderr)
        warnings.warn("old", FutureWarning, stacklevel=1)
        sys.stdout.buffer.write(b"no newline")

    for _ in range(2):
        worker.run(talk)
        assert worker.printed("stdout") == ["héllo 1\n", "no newline"]
        assert worker.printed("stderr") == ["careful\n"]
        assert worker.printed("warning") == ["FutureWarning: old"]


def test_output_from_many_threads_is_bounded(worker):
    def shout():
        from concurrent.futures import ThreadPoolExecutor

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: [print("x" * 50) for _ in range(5000)], range(4)))

    worker.run(shout)
    assert len("".join(worker.printed("stdout"))) == 256 * KIB
    assert len(worker.heard) < 200
    assert "not shown" in worker.printed("stderr")[0]


def test_environment():
    base = {"SLACKWATER_TOKEN": "secret", "OMP_NUM_THREADS": "4", "PYTHONHASHSEED": "5"}
    environment = task_environment(base, 256 * MIB)
    assert "secret" not in environment.values()
    assert (environment["OMP_NUM_THREADS"], environment["PYTHONHASHSEED"]) == ("4", "0")
