"""The native table's containers, against plain models, and under sanitizers."""

import os
import subprocess
import sys
from pathlib import Path
from random import Random

import msgspec
import pytest
from core.desk import Desk

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.core.scheduler.placement.queues import Queue, priority
from slackwater.core.scheduler.tasks.runs import run_of
from slackwater.core.state import records
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.keymap import ByKey, KeyMap
from slackwater.protocol.base import KEY_MASK, Fence, basis_of
from slackwater.protocol.clients import Options, Release
from slackwater.protocol.tasks import Done, Input, Run
from slackwater.protocol.views import GroupReport
from slackwater.system.build import NATIVE

SOURCES = sorted((NATIVE / "table").glob("*.[ch]"))
CHECKOUT = Path(__file__).parents[2]


def make(key, deps=(), payload=b"", options=None):
    session = records.Session(1, "ann")
    job = records.Job("1-1", 1, "job", session, 0.0, 0)
    group = records.Group(job, session, GroupReport("all"))
    return records.make_task(key, f"tâche-{key}", group, records.Batch(key), deps, payload, options)


@pytest.mark.parametrize("kind", [ByKey, KeyMap])
@pytest.mark.parametrize("spread", [50, 5_000, KEY_MASK])
def test_a_map_agrees_with_a_dict_as_it_grows_and_shrinks(kind, spread):
    random, ours, plain = Random(spread), kind(), {}
    order = list if kind is ByKey else sorted
    for share in 0.0, 0.5, 0.99, 0.3, 1.0, 0.9:
        for value in range(1_500):
            ours[key] = plain[key] = value if (key := random.randrange(spread)) else -1
        for key in random.sample(list(plain), int(share * len(plain))):
            assert ours.pop(key) == plain.pop(key)
            assert key not in ours and ours.get(key) is None
        assert (order(ours.items()), len(ours)) == (order(plain.items()), len(plain))
        assert [ours[key] for key in ours] == list(ours.values())
        if kind is ByKey:
            assert list(reversed(ours.items())) == list(reversed(plain.items()))
    for odd in -1, 1 << 70, "x", None:
        assert odd not in ours
        with pytest.raises(KeyError):
            ours[odd] = 1


@pytest.mark.parametrize("seed", range(3))
def test_a_queue_gives_what_sorting_would(seed):
    random, queue, waiting = Random(seed), Queue(None), {}
    for key in random.sample(range(KEY_MASK), 600):
        task = make(key, options=Options(priority=random.choice([0, 0, 5, -(1 << 62), 1 << 62])))
        task.state, hurried = records.QUEUED, random.random() < 0.2
        queue.push(task, hurried)
        waiting[task] = -priority(task), not hurried, key
        ordered = sorted(waiting, key=waiting.get)
        assert queue.first() is ordered[0]
        if (choice := random.random()) < 0.3:
            queue.drop_first()
            del waiting[ordered[0]]
        elif choice < 0.5:
            del waiting[gone := random.choice(ordered)]
            gone.state = records.FAILED
        elif choice < 0.55:
            assert queue.tasks() == ordered


@pytest.mark.parametrize("size", [0, 7, 60, 330, 1_000, 4_090, 5_000])
def test_payloads_come_back_whole_however_they_differ_from_their_neighbours(size):
    random, desk = Random(size), Desk()
    ann, specs = desk.client(1, "ann"), []
    pattern = bytes(random.choices(random.choice([b"ab", bytes(range(256))]), k=size))
    for _ in range(200):
        payload = bytearray(pattern)
        for _ in range(random.choice([0, 1, 3, 30])):
            at, widths = random.randint(0, len(payload)), [0, 0, 1, 2, 9, 300]
            payload[at : at + random.choice(widths)] = random.randbytes(random.choice(widths))
        specs.append(ann.spec(payload=bytes(payload)))
    ann.batch(*specs)
    assert [desk.cluster.tasks[spec.key].payload for spec in specs] == [s.payload for s in specs]


@pytest.mark.parametrize("seed", range(20))
def test_a_run_has_every_field_in_its_place(seed):
    random, cluster = Random(seed), Cluster(SchedulerSettings(), 0.0)

    def number():
        return random.getrandbits(random.choice([6, 8, 31, 32, 63]))

    def flag():
        return random.random() < 0.5

    deps, inputs = tuple(make(number()).result for _ in range(random.choice([0, 2, 17]))), []
    for dep in deps:
        dep.ready, dep.size, dep.checksum, dep.hot = True, number(), number(), flag()
        if flag():
            dep.data = random.randbytes(size := random.choice([0, 255, 256, 1024]))
            dep.size = size
        else:
            dep.stays, dep.holds = flag(), flag()
        inputs.append(
            Input(dep.key, dep.size, dep.checksum, dep.hot, dep.data, dep.holds > 0, dep.stays)
        )
    run = Run(number(), 0, random.randbytes(seed * 200), inputs, 1, number(), number(), flag(), 0)
    options = None
    if seed % 3:
        given = dict(priority=-number(), depth=seed, logs={"x": seed}, sets_up=flag())
        options = Options(**(given := given | dict(once=flag(), repeatable=flag())))
        run = msgspec.structs.replace(run, **given)
    task = make(run.key, deps, run.payload, options)
    group, user = task.group, task.group.session.principal
    group.size = run.size_hint
    group.needs.learn(run.scratch, 0.0)
    group.writes_inputs, group.session.by_token = run.writes_inputs, flag()
    run.is_personal = run.sets_up and group.session.by_token
    run.may_start_again = run.repeatable
    run.number, run.urgent, task.made = number(), flag(), flag()
    run.files = task.batch.files = number()
    run.user = user.number = number()
    run.weight = user.weight = random.random()
    run.group = group.number = number()
    run.most_scratch = group.needs.most = number()
    cluster.progress[task.key] = b"so far"
    if task.made and not run.repeatable:
        run.repeats, run.fence, run.progress = True, Fence.ON, b"so far"
    assert run_of(task, run.number, run.urgent, cluster, False) == run


def test_what_is_no_record_is_refused():
    result = make(1).result
    for wrong in (
        lambda: Queue(None).push(result, False),
        lambda: result.add_waiter(result),
        lambda: result.add_holder(),
        lambda: make(2, deps=("x",)),
        records.Task,
    ):
        with pytest.raises(TypeError):
            wrong()


def test_a_cleared_task_has_a_result_that_counts_as_forgotten():
    (task := make(1, (make(2).result,), b"code")).clear()
    assert (task.deps, task.payload, task.result.task.state) == ((), b"", records.FORGOTTEN)


def test_a_results_holders_agree_with_a_dict():
    random, result, plain = Random(0), make(1).result, {}
    for copy in range(300):
        if (worker := random.choice("abc")) in plain and random.random() < 0.7:
            assert result.remove_holder(worker) == plain.pop(worker)
            with pytest.raises(KeyError):
                result.remove_holder(worker)
        else:
            assert result.add_holder(worker, copy) == (worker not in plain)
            plain[worker] = copy
        assert (result.holders, result.holder_count) == (plain or None, len(plain))
        assert result.only_holder == (next(iter(plain)) if len(plain) == 1 else None)


@pytest.mark.parametrize("count", [0, 1, 2, 6, 7, 20])
def test_waiters_are_taken_in_the_order_in_which_they_came(count):
    result, tasks = make(0).result, [make(key) for key in range(count)]
    for task in tasks:
        result.add_waiter(task)
    assert list(result.waiters or ()) == tasks == result.take_waiters()
    assert result.waiters is None


def test_forgotten_tasks_are_freed():
    """Each record has a reference to its class."""

    def count_records():
        return sys.getrefcount(records.Task) + sys.getrefcount(records.Result)

    def run_a_job():
        specs = [ann.spec()]
        for _ in range(300):
            specs.append(ann.spec({specs[0].key, specs[-1].key}))
        ann.batch(*specs)
        while runs := desk.heard("a", Run):
            desk.mail["a"].clear()
            for run in runs:
                basis = basis_of(each.checksum for each in run.inputs)
                desk.handle(WorkerSpoke("a", [Done(run.key, 1, 1 << 20, 7, basis, 0.1)]))
        ann.change(Release, [spec.key for spec in specs])
        desk.wait(1)
        assert not desk.cluster.tasks
        return count_records()

    desk = Desk()
    desk.worker("a")
    ann = desk.client(1)
    before = run_a_job()
    assert run_a_job() == before + 2  # its job's report keeps the one that all read


SANITIZED = """
import sys, pathlib, pytest
from slackwater.system import build
plain = build.library
build.library = lambda name: pathlib.Path(sys.argv[1]) if name == "table" else plain(name)
from simulator import chaos, weathers, webs
for scenario, seeds in (chaos, 8), (webs, 1), (weathers, 2):
    for seed in range(seeds):
        chaos.run(scenario.build(seed))
assert sys.argv[1] in pathlib.Path("/proc/self/maps").read_text()
sys.exit(pytest.main(["-qs", "-k", "not sanitizers", *sys.argv[2:]]))
"""


def test_the_table_is_clean_under_sanitizers(tmp_path):
    built, flags = tmp_path / "table.so", ["-fsanitize=address,undefined", "-fno-sanitize-recover"]
    files = [each for each in SOURCES if each.suffix == ".c"]
    plain = ["-g", "-Wall", "-Werror", "-shared", "-fPIC", "-fvisibility=hidden"]
    subprocess.run(["gcc", *plain, *flags, "-o", built, *files], check=True)
    runtime = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    # Python's own allocator would hide each object's bounds and its end.
    settings = {"LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0", "PYTHONMALLOC": "malloc"}
    tests = [__file__, "tests/core/test_transitions.py", "tests/core/test_placement.py"]
    tests += ["tests/core/test_specs.py"]
    command = [sys.executable, "-c", SANITIZED, built, *tests]
    subprocess.run(command, cwd=CHECKOUT, env=os.environ | settings, check=True)
