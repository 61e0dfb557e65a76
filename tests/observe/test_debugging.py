import logging
import os
import time

import dask
import pytest

from slackwater import ClusterError, wait
from tests.deploy.processes import eventually
from tests.observe import work


def innermost(stacks):
    return {key: frames[-1] for tasks in stacks.values() for key, frames in tasks.items()}


def test_questions_are_answered_while_every_slot_is_busy(ana, tmp_path):
    held = [ana.submit(work.hold, tmp_path, name, key=("hold", name)) for name in range(3)]
    stuck = ana.submit(work.keep_the_lock, tmp_path)
    eventually(lambda: len(os.listdir(tmp_path)) == 4)
    waiting = ana.submit(str, held[1])

    keys = {future.key for future in [*held, stuck]}
    assert {key for each in ana.processing().values() for key in each} == keys
    frames = innermost(ana.call_stack())
    assert frames.keys() == keys and ", in match\n" in frames[stuck.key]
    assert innermost(ana.call_stack(waiting)).keys() == {("hold", 1)}
    assert innermost(ana.call_stack(keys=[("hold", 2)])).keys() == {("hold", 2)}
    assert len(ana.run(os.getpid)) == len(ana.get_worker_logs()) == 2
    eventually(lambda: "time.sleep(0.01)" in str(ana.profile("hold")))

    (tmp_path / "go").touch()
    ana.cancel(stuck)
    assert ana.gather(held) == [0, 1, 2]
    eventually(lambda: not ana.call_stack())


def test_a_profile_covers_past_tasks_by_key_time_and_worker(ana, tmp_path):
    ana.run(int)  # for new processes: in a busy one, a sample stands for up to 0.25 s
    began = time.time()
    wait([ana.submit(work.spin, 0.6), ana.submit(work.nap, 1, 0.6)])
    profile = ana.profile(start=began, filename=tmp_path / "profile.html")
    assert {"spin", "nap"} <= {each["description"]["name"] for each in profile["children"].values()}
    assert 0.3 < ana.profile("spin", start=began)["seconds"] < time.time() - began
    assert "nap" not in str(ana.profile("spin"))
    assert ana.profile(start=time.time() + 1)["count"] == 0
    by_worker = ana.profile(start=began, merge_workers=False)
    assert by_worker.keys() == ana.nthreads().keys()
    assert "time.sleep(seconds)" in (tmp_path / "profile.html").read_text()


def test_log_records_reach_only_the_client_that_asked_and_only_while_it_asks(ana, ben, caplog):
    ana.forward_logging("kitchen", "INFO")
    assert ana.submit(work.talk, "ana").result() == (logging.INFO, 1)
    assert set(ben.gather(ben.map(work.talk, range(8)))) == {(logging.NOTSET, 0)}
    ana.unforward_logging("kitchen")
    ana.submit(work.talk, "later").result()
    records = [each for each in caplog.records if each.name.startswith(("kitchen", "distributed"))]
    assert [(each.name, each.getMessage(), each.shelf) for each in records] == [
        ("kitchen.oven", "said ana", 2)
    ]


def test_worker_logs_have_failures_and_what_tasks_said_newest_first(ana):
    worker = min(ana.nthreads())
    wait(ana.submit(work.talk, "é\udc80", workers=[worker]))
    wait(ana.submit(work.invert, 0, workers=[worker]))
    (failed, noted) = ana.get_worker_logs(2, workers=[worker])[worker]
    assert failed[0] == "ERROR" and "return 1 / number" in failed[1]
    assert noted[0] == "INFO" and noted[1].endswith("noted é\\udc80")


def test_the_task_that_failed_first_runs_again_here_on_its_released_inputs(ana):
    zero = dask.delayed(len)([])
    shared = [dask.delayed(work.invert)(zero), dask.delayed(abs)(zero)]
    future = ana.compute(dask.delayed(sum)(shared))
    with pytest.raises(ZeroDivisionError) as caught:
        ana.recreate_error_locally(future)
    assert caught.traceback[-1].frame.f_locals == {"number": 0}

    here = os.getpid()
    elsewhere = ana.submit(lambda: 1 / (os.getpid() == here))
    with pytest.raises(ClusterError, match="ran here without an error"):
        ana.recreate_error_locally(elsewhere)
    fine = ana.submit(abs, ana.submit(work.invert, -2))
    assert ana.recreate_task_locally(fine) == 0.5
    with pytest.raises(ValueError, match="has failed"):
        ana.recreate_error_locally(fine)
