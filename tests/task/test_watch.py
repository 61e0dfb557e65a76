import collections
import dataclasses
import decimal
import logging
import os
import threading

import cloudpickle
import numpy as np
import pandas as pd
import pytest

from slackwater.task.live.kept import watch_for


@dataclasses.dataclass(slots=True)
class Point:
    x: float
    near: list


class Guarded:
    """Like a model with a native handle: it can be pickled only by its own methods."""

    def __init__(self):
        self.lock, self.table = threading.Lock(), dict.fromkeys(range(100))

    def __getstate__(self):
        return self.table


def counter():
    count = 0

    def tick():
        nonlocal count
        count += 1

    return tick


COUNT = 0


def by_value():
    class Local:
        calls = 0

    def count():
        global COUNT
        COUNT += 1

    local = Local()
    local.count, local.ratio = count, 0.5
    return cloudpickle.loads(cloudpickle.dumps(local))


class Model:
    def __init__(self):
        self.weights = np.zeros(100_000)
        self.vocabulary = {str(i): i for i in range(100)}
        self.small = {"a": 1}
        self.nested = ([1], [2], {3})
        self.counts = collections.defaultdict(int)
        self.ordered = collections.OrderedDict(a=1, b=2)
        self.names = [str(i) for i in range(100_000)]
        self.floats = [i + 0.5 for i in range(100)]
        self.known = set(range(100))
        self.points = [Point(i, [i]) for i in range(100)]
        self.objects = np.array([[1], [2, 3]], dtype=object)
        self.data = bytearray(100)
        self.queue = collections.deque([1, [2], 3])
        self.random = np.random.default_rng(0)
        self.frame = pd.DataFrame({"x": np.arange(1000.0), "tags": [[i] for i in range(1000)]})
        self.frame.index = pd.Index(self.names[:1000], dtype=object)
        self.guarded = Guarded()
        self.tick = counter()
        self.context = decimal.Context()
        self.record = logging.makeLogRecord({})
        self.local = by_value()
        self.itself = self


def read(model):
    assert model.vocabulary["3"] + model.weights.sum() == model.frame.loc["3", "x"]
    assert sum(point.near[0] for point in model.points) == sum(model.known)
    assert [*model.ordered, memoryview(model.data)[0]] == ["a", "b", 0]
    return model.names[5], model.nested, model.frame.groupby("x").size()


CHANGES = [
    "model.weights[70_000] = 1",
    "model.weights.shape = (10, -1)",
    "model.weights.flags.writeable = False",
    "open('/dev/urandom', 'rb', buffering=0).readinto(model.weights[50_000:50_001])",
    "model.vocabulary['3'] = 3.0",
    "del model.vocabulary['3']",
    "model.small['b'] = model.small.pop('a')",
    "model.small['a'] = True",
    "model.nested[0].append(model.nested[1].pop())",
    "model.nested[2].add(4)",
    "model.counts['missing']",
    "model.counts.default_factory = list",
    "model.ordered.move_to_end('a')",
    "model.names[99_000] = None; model.names[99_000] = str(77)",
    "model.names.reverse()",
    "model.names.pop()",
    "model.names.clear()",
    "model.floats[3] += 1; model.floats[3] += 1",
    "model.known.remove(99); model.known.add(99.0)",
    "model.known.clear()",
    "model.points[50].x = 0",
    "model.points[50].near[0] = 0",
    "model.objects[1].pop()",
    "model.data[99] = 1",
    "model.queue[0] = 2",
    "model.queue[1].clear()",
    "model.random.random()",
    "model.frame.iloc[500, 0] = -1",
    "model.frame.iloc[500, 1].append(1)",
    "model.frame['y'] = 1",
    "model.frame.index.name = 'id'",
    "model.guarded.table[1] = 1",
    "model.tick()",
    "model.context.prec = 3",
    "model.record.msg = 1",
    "model.local.count()",
    "type(model.local).calls += 1",
    "for _ in range(100): model.local.ratio = 1.5",
    "model.local.ratio += 1; model.local.ratio += 1",
    "del model.local.ratio",
    "model.extra = None",
    "model.__dict__ = {}",
    "model.__class__ = Guarded",
]


def verdicts(model, watch, change, reads):
    kept = [(read(model), watch.is_intact()) for _ in range(reads)]
    exec(change)
    return all(intact for _, intact in kept), watch.is_intact()


def in_a_fork(function):
    if not (child := os.fork()):
        try:
            os._exit(function())
        finally:
            os._exit(9)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


@pytest.fixture(scope="module")
def watched():
    model = Model()
    read(model)  # imports what that needs
    model = Model()
    return model, watch_for(model)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("reads", [1, 5])  # the kernel notes writes from the third check on
@pytest.mark.parametrize("inherits", [False, True])
def test_every_change_is_seen_and_reading_is_none(watched, reads, inherits):
    model, watch = watched

    def outcome(change):
        if inherits:
            watch.inherit()
        before, after = verdicts(model, watch, change, reads)
        return 2 * (not before) + after

    assert [each for each in CHANGES if in_a_fork(lambda each=each: outcome(each))] == []


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_change_is_seen_after_the_task_has_forked(watched):
    model, watch = watched

    def outcome():
        watch.inherit()
        model.weights[70_000] = 1
        wait, release = os.pipe()
        if not os.fork():
            os.close(release)
            os._exit(len(os.read(wait, 1)))
        return watch.is_intact()

    assert in_a_fork(outcome) == 0


def test_values_that_share_pages_do_not_hide_each_others_changes():
    for turn in range(1, 40):
        whole = np.zeros((400, 2, 256))
        halves = list(whole[:, 0]), list(whole[:, 1])
        first, second = map(watch_for, halves)
        for _ in range(turn):
            halves[0][7][0] = 0
            assert first.is_intact() and second.is_intact()
        halves[1][7][0] = 1
        assert first.is_intact()
        assert not second.is_intact()
