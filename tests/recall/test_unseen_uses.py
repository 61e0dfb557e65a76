"""A new worker has a later version of a module, which it has imported for another job."""

import builtins
import inspect
import multiprocessing
import sys

import cloudpickle
import pytest

from slackwater import get_worker, program, wait
from slackwater.serialization import serialize
from slackwater.task.uploads.uses import Uses

from .test_bystanders import Job, call, reader
from .test_old_answers import bug, idle  # noqa: F401

SOURCE = "RATE = {}\ndef rate(): return RATE\nclass Model:\n    def rate(self): return RATE"


@pytest.fixture
def old(idle):  # noqa: F811
    (idle.modules / "old_rates.py").write_text(SOURCE.format(1))
    idle.start()
    call(idle.client, "w0", reader(), "old_rates")
    return idle


def answer_across_an_edit(desk, function, argument="old_rates"):
    job = Job(desk.client, [function, argument], [function, argument])
    desk.await_look()
    (desk.modules / "old_rates.py").write_text(SOURCE.format(22))
    desk.fleet.worker("w1", cap="1GiB", machine=1, slots=1)
    assert call(desk.client, "w1", reader(), "old_rates") == 22
    for _ in range(3):  # so that its process keeps the argument loaded
        call(desk.client, "w1", function, argument)
    return job.end()


def test_an_input_that_stays_loaded_mixes_no_job(old):
    def make(name):
        model = __import__(name).Model()
        model.weights = list(range(300_000))
        return model

    wait(model := old.client.submit(make, "old_rates"))
    assert answer_across_an_edit(old, lambda it, *_: it.rate(), model) in ([1, 1], "told")


@pytest.mark.parametrize(
    "place", ["worker", pytest.param("library", marks=bug("object-left-in-a-library-mixes-a-job"))]
)
def test_an_object_that_a_task_has_left_mixes_no_job(old, place):
    def rate(name, *_):
        owner = get_worker() if place == "worker" else builtins
        if not hasattr(owner, "models"):
            owner.models = {name: __import__(name).Model()}
        return owner.models[name].rate()

    assert answer_across_an_edit(old, rate) in ([1, 1], "told")


def test_a_tasks_own_fork_mixes_no_job(old):
    def rate(name, *_):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply(eval, (f"__import__({name!r}).RATE",))

    assert answer_across_an_edit(old, rate) in ([1, 1], "told")


@pytest.fixture
def module(tmp_path, monkeypatch):
    (tmp_path / "old_rates.py").write_text(SOURCE.format(1))
    monkeypatch.syspath_prepend(tmp_path)
    yield __import__("old_rates")
    del sys.modules["old_rates"]
    program.forget_functions()


def is_use(uses, group, task):
    uses.run(group, {"old_rates"}, task)
    return uses.end_task()


def test_a_function_that_another_group_has_loaded_counts(module):
    data = b"".join(serialize(module.rate).parts)
    uses, load = Uses(), lambda: program.evaluate((program.CACHED, data), None, {})
    assert [is_use(uses, *each) for each in [(1, int), (2, load), (1, load)]] == [False, True, True]


def test_a_search_for_some_codes_module_is_no_use(module):
    assert not is_use(Uses(), 1, lambda: inspect.getmodule(compile("", "<string>", "exec"), "/x"))


def test_a_watched_module_can_be_pickled(module):
    copies = []
    assert is_use(Uses(), 1, lambda: copies.append(cloudpickle.dumps([module, module])))
    assert cloudpickle.loads(copies[0]) == [module, module]


def test_a_module_keeps_the_class_that_a_task_gives_it(module):
    own = type("Own", (type(module),), {})
    assert is_use(Uses(), 1, lambda: setattr(module, "__class__", own))
    assert type(module) is own
