"""Set-up's locks, counters and thread ids behave as Python's own, though slots are processes."""

import itertools
import multiprocessing
import pickle
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater import get_worker
from tests.cluster.rig import Rig


def after_set_up(task):
    def set_up(dask_worker):
        dask_worker.guard, dask_worker.numbers = threading.RLock(), itertools.count()

    with Rig(1) as rig:
        rig.client.run(set_up)
        return rig.client.submit(lambda: task(get_worker())).result()


def test_a_tasks_child_has_its_own_lock_and_counter():
    def task(worker):
        def use():
            next(worker.numbers)
            sys.exit(0 if worker.guard.acquire(False) else 1)

        with worker.guard:
            child = multiprocessing.get_context("fork").Process(target=use)
            child.start(), child.join()
        return child.exitcode, next(worker.numbers)

    assert after_set_up(task) == (0, 0)


def test_a_condition_frees_a_lock_that_is_held_twice():
    def task(worker):
        def notify():
            with changed:
                changed.notify()

        with worker.guard, (changed := threading.Condition(worker.guard)):
            threading.Thread(target=notify).start()
            return changed.wait(30)

    assert after_set_up(task)


def test_a_lock_is_owned_only_by_the_thread_that_took_it():
    def task(worker):
        with worker.guard, ThreadPoolExecutor(1) as pool:
            error = pool.submit(threading.Condition(worker.guard).notify).exception()
            return type(error), worker.guard.locked()

    assert after_set_up(task) == (RuntimeError, True)


def test_a_lock_passes_for_pythons_own():
    assert after_set_up(lambda worker: isinstance(worker.guard, type(threading.RLock())))
    with pytest.raises(TypeError, match=r"cannot pickle .*RLock"):
        after_set_up(lambda worker: pickle.dumps(worker.guard))


def test_a_result_may_hold_a_lock_that_set_up_made():
    with Rig(1) as rig:
        rig.client.run(lambda dask_worker: setattr(dask_worker, "guard", threading.Lock()))
        held = rig.client.submit(lambda: [get_worker().guard])
        assert rig.client.submit(lambda it: it[0] is get_worker().guard, held).result()


def test_a_tasks_child_can_renew_a_lock_as_the_standard_library_does():
    def task(worker):
        def use():
            worker.guard._at_fork_reinit()
            sys.exit(int(worker.guard._is_owned()))

        with worker.guard:
            child = multiprocessing.get_context("fork").Process(target=use)
            child.start(), child.join()
        return child.exitcode

    assert after_set_up(task) == 0


def test_a_forks_thread_has_its_own_native_id():
    assert after_set_up(lambda _: threading.current_thread().native_id == threading.get_native_id())


def test_a_package_that_asked_for_the_thread_id_in_set_up_gets_the_tasks(tmp_path, monkeypatch):
    (site := tmp_path / "site-packages").mkdir()
    (site / "early.py").write_text("import threading\nask = lambda: threading.get_ident()")
    monkeypatch.syspath_prepend(site)
    with Rig(1) as rig:
        rig.client.run(lambda: __import__("early").ask())
        ids = rig.client.submit(lambda: {__import__("early").ask(), threading.main_thread().ident})
        assert len(ids.result()) == 1


def test_what_set_up_bound_to_its_thread_id_is_the_tasks_too():
    def set_up(dask_worker):
        dask_worker.owner = threading.get_ident()
        dask_worker.by_thread = {threading.get_ident(): "set-up's"}
        return dask_worker.owner

    def task():
        worker, ident = get_worker(), threading.get_ident()
        return ident == worker.owner, ident != worker.owner, worker.by_thread.pop(worker.owner)

    with Rig(1) as rig:
        assert list(map(type, rig.client.run(set_up).values())) == [int]
        assert rig.client.submit(task).result() == (True, False, "set-up's")
