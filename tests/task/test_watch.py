import collections
import dataclasses
import decimal
import functools
import io
import logging
import mmap
import os
import sqlite3
import threading

import cloudpickle
import numpy as np
import pandas as pd
import pytest

from slackwater.task.live.watch import Watch


@dataclasses.dataclass(slots=True)
class Point:
    x: float
    near: list


class Guarded:
    """Its pickle leaves some of its state out."""

    def __init__(self):
        self.lock, self.table, self.seen = threading.Lock(), dict.fromkeys(range(100)), []

    def __getstate__(self):
        return self.table


def counter():
    count = 0

    def tick():
        nonlocal count
        count += 1

    return tick


COUNT, LOG = 0, []


def by_value():
    class Local:
        calls, seen = 0, []

        def log(self, into=[]):  # noqa: B006
            LOG.append(1)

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
        self.column = pd.Series([Guarded(), [].append])
        self.masked = np.ma.array([1, 2], mask=[0, 1])
        self.unmasked = np.ma.array([1, 2], mask=False)
        self.tick = counter()
        self.context = decimal.Context()
        self.record = logging.makeLogRecord({})
        self.local = by_value()
        self.itself = self


def read(model):
    assert model.vocabulary["3"] + model.weights.sum() == model.frame.loc["3", "x"]
    assert sum(point.near[0] for point in model.points) == sum(model.known)
    assert [*model.ordered, memoryview(model.data)[0]] == ["a", "b", 0]
    with model.guarded.lock:
        assert model.masked.sum() == 1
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
    "type(model.local).seen.append(1)",
    "model.local.log()",
    "model.local.log.__defaults__[0].append(1)",
    "model.local.count.__defaults__ = ()",
    "model.guarded.seen.append(1)",
    "model.guarded.lock.acquire()",
    "model.column[0].seen.append(1)",
    "model.column[1](1)",
    "model.frame._note = 1",
    "model.frame.attrs['unit'] = 'm'",
    "model.masked.harden_mask()",
    "model.unmasked.shrink_mask()",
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
    watch = Watch(model)
    assert watch.sees_all
    return model, watch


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
def test_a_watch_that_undoes_sees_every_change_too(watched):
    watch = Watch(model := Model(), undoes=True)

    def is_missed(change):
        return verdicts(model, watch, change, 1) != (True, False)

    assert [each for each in CHANGES if in_a_fork(functools.partial(is_missed, each))] == []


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
        first, second = map(Watch, halves)
        for _ in range(turn):
            halves[0][7][0] = 0
            assert first.is_intact() and second.is_intact()
        halves[1][7][0] = 1
        assert first.is_intact()
        assert not second.is_intact()


def test_a_class_that_came_by_value_is_put_back_as_it_was_loaded():
    local = by_value()
    watch, log = Watch(local), type(local).log
    cloudpickle.loads(cloudpickle.dumps(type(local))).calls += 1  # as another task's function does
    local.log()
    assert watch.is_intact()
    watch.restore_classes()
    assert (local.calls, type(local).log, log.__globals__["LOG"]) == (0, log, [])


class Remembers:
    @functools.cache  # noqa: B019
    def seen(self):
        return []


class Handle:
    def __del__(self):
        pass


class Frame(pd.DataFrame):
    pass


@pytest.mark.parametrize(
    "make",
    [
        lambda: sqlite3.connect(":memory:"),
        lambda: functools.lru_cache(lambda: []),
        lambda: mmap.mmap(-1, 10),
        lambda: iter([1]),
        *(io.BytesIO, Remembers, Handle, Frame),
    ],
)
@pytest.mark.parametrize("holder", [list, collections.deque, pd.Series])
@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_a_value_with_a_member_of_an_unknown_type_is_not_trusted(make, holder):
    guarded = Guarded()
    guarded.seen = make()
    assert not Watch(holder([guarded])).sees_all


def fitted(library, name, **options):
    rows = np.random.default_rng(0).random((60, 3))
    model = getattr(pytest.importorskip(library), name)(**options).fit(rows, rows[:, 0] > 0.5)
    return model, lambda model: model.predict(rows)


@dataclasses.dataclass
class Row:
    tags: list[str] = dataclasses.field(default_factory=list)


def table():
    days = pd.date_range("2020", periods=200, tz="UTC")
    columns = {"text": list("ab") * 100, "day": days, "count": pd.array(range(200), "Int64")}
    frame = pd.DataFrame(columns).assign(kind=lambda f: f.text.astype("category"))
    return frame.set_index(["text", "day"], drop=False), lambda f: (f.loc["a"], f.text.str.len())


def calendar():
    pytest.importorskip("cftime")
    days = pytest.importorskip("xarray").date_range("2000", periods=99, calendar="noleap")
    return days, lambda days: (days.get_loc(days[7]), days.month)


def records():
    Pair = collections.namedtuple("Pair", "a b")
    Local = dataclasses.make_dataclass("Local", [("a", int | None)], bases=(), frozen=True)
    return [Pair(1, Local(2)), Row()], lambda value: hash(value[0])


@pytest.mark.parametrize(
    "make",
    [
        table,
        calendar,
        records,
        lambda: fitted("sklearn.ensemble", "RandomForestClassifier", n_estimators=2),
        lambda: fitted("sklearn.ensemble", "GradientBoostingClassifier", n_estimators=2),
        lambda: fitted("sklearn.ensemble", "HistGradientBoostingClassifier", max_iter=2),
        lambda: fitted("sklearn.linear_model", "SGDClassifier"),
        lambda: fitted("xgboost", "XGBClassifier", n_estimators=2, n_jobs=1),
        lambda: fitted("lightgbm", "LGBMClassifier", n_estimators=2, n_jobs=1, verbose=-1),
    ],
)
def test_tables_and_models_can_be_used_again(make):
    value, use = make()
    value = cloudpickle.loads(cloudpickle.dumps(value))
    watch = Watch(value)
    use(value)
    assert watch.sees_all and watch.is_intact()
