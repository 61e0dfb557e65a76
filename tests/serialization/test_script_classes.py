"""Classes that a script defines go to a cluster and back, and act as on one machine."""

import subprocess
import sys

import pytest

START = """
import abc, collections.abc, dataclasses, functools, itertools, sys
from slackwater import Client

client = Client(sys.argv[1], token=sys.argv[2])

def same(value): return value
def sent(value): return client.submit(same, value, pure=False)
def look(value):
    assert client.submit(lambda each: each.look(), value).result() == value.look()
    assert sent(value).result().look() == value.look()
"""

CASES = {
    "a counter and registries are not rewound": """
counter = itertools.count() if sys.version_info < (3, 14) else iter(range(9))  # or it can't be sent
class Node:
    count, ids, names, by_name = 0, counter, set(), {}
    def __init__(self, name):
        Node.count += 1
        self.id = next(Node.ids)
        Node.names.add(name)
        Node.by_name[name] = self
future = sent(sent([Node(name) for name in "abcde"][0]))
later = Node("f")
future.result()
assert (Node.count, next(Node.ids), len(Node.names)) == (6, 6, 6)
assert Node.by_name["f"] is later
""",
    "a result finds its object in a registry that has grown": """
class Unit:
    known, order, by_size = {}, [], collections.defaultdict(list)
    def __init__(self, name):
        self.name, Unit.known[name] = name, self
        Unit.order.append(self)
        Unit.by_size[len(name)].append(self)
Unit("m")
future = client.submit(lambda: [Unit.known["m"]])
later = Unit("s")
[unit] = future.result()
assert Unit.known == {"m": unit, "s": later}
assert Unit.order == Unit.by_size[1] == [unit, later]
""",
    "a constant stays in a registry that has grown": """
class Unit:
    known = {}
Unit.METRE = Unit.known["m"] = Unit()
future = client.submit(Unit)
Unit.known["s"] = Unit()
future.result()
assert Unit.METRE is Unit.known["m"] and "s" in Unit.known
""",
    "a registry keeps an object that has changed or has other holders": """
class Unit:
    known = {}
metre = Unit.known["m"] = Unit()
future = sent(metre)
metre.size = 2
future.result()
assert Unit.known["m"] is metre
Unit.factors = {metre: 1}
future = sent(metre)
Unit.factors[Unit.known.setdefault("s", Unit())] = 2
future.result()
assert Unit.factors[Unit.known["m"]] == 1
""",
    "classes with only special methods share a global": """
SEEN, COUNT = {}, [0]
class Adder:
    __task_local__ = True
    def __call__(self, key):
        COUNT[0] += 1
        SEEN[key] = 1
class Reader:
    __task_local__ = True
    def __call__(self, key): return key in SEEN
def make():
    Adder()("x")
    SEEN.clear()
    return Adder(), Reader()
adder, reader = client.submit(make).result()
adder("y")
assert reader("y")
""",
    "a setting between submits holds": """
class Model:
    scale = 1
    def look(self): return self.scale
earlier = sent(Model())
Model.scale = 2
earlier.result()
assert client.submit(lambda: Model.scale).result() == 2
Model.scale = 1
assert client.submit(lambda: Model.scale).result() == 1
""",
    "a constant is compared by identity": """
class Door:
    OPEN = object()
    def __init__(self): self.state = Door.OPEN
    def look(self): return self.state is Door.OPEN
assert sent(Door()).result().look()
assert client.submit(Door).result().look()
""",
    "methods go on using the script's globals": """
import logging
SCALE, SETTINGS, CALLS, LOG = 1.5, {"add": 0}, [], logging.getLogger("script")
@dataclasses.dataclass
class Model:
    name: str = "model"
    parts: list = dataclasses.field(default_factory=list)
    @property
    def scale(self): return SCALE
    def note(self): CALLS.append(LOG.name)
    def look(self): return self.scale + SETTINGS["add"]
model = client.submit(Model).result()
SCALE, SETTINGS["add"] = 2, 10
assert model.look() == 12
look(model)
model.note()
assert CALLS == ["script"]
""",
    "a global is shared with an instance": """
import numpy as np
MISSING, AUTO, ROWS = object(), "left to choose", []
class Sentinel:
    def __init__(self): self.cells = np.array([MISSING])
    def look(self): return self.cells[0] == MISSING
class Text:
    def __init__(self): self.mode = AUTO
    def look(self): return self.mode is AUTO
class Alias:
    def __init__(self): self.rows = ROWS
    def look(self): return self.rows.append(1) or ROWS[-1]
class InClass:
    default = MISSING
    def look(self): return self.default is MISSING
for kind in Sentinel, Text, Alias, InClass:
    assert client.submit(kind).result().look()
""",
    "a registry of subclasses has the real ones": """
class Base:
    kinds = {}
    def __init_subclass__(cls): Base.kinds[cls.__name__] = cls
class Child(Base):
    def look(self): return Base.kinds["Child"] is Child
look(Child())
assert Child().look()
""",
    "an abstract class's subclass names an instance": """
class Row(collections.abc.Sized):
    def __len__(self): return 1
    def look(self): return len(EMPTY)
EMPTY = Row()
look(Row())
class Shape(abc.ABC):
    @abc.abstractmethod
    def area(self): ...
assert isinstance(client.submit(Shape).exception(), TypeError)
""",
    "a cached property": """
class Circle:
    @functools.cached_property
    def area(self): return [3]
    def look(self): return self.area, self.area is self.area
look(Circle())
""",
    "slots": """
class Row(list):
    __slots__ = ("name", "__own")
    def __init__(self): self.name, self.__own, self[:] = "a", 2, [1]
    def look(self): return self.name, self.__own, list(self), hasattr(self, "__dict__")
class Plain(list):
    __slots__ = ("name",)
    def look(self): return self.name
look(Row())
(plain := Plain()).name = "b"
look(plain)
@dataclasses.dataclass(slots=True)
class Point:
    x: int
    def look(self): return self.x
look(Point(1))
""",
    "a subclass of a pybind11 class": """
from scipy.optimize._highspy._core import HighsOptions
class Options(HighsOptions):
    def __reduce__(self): return Options, ()
    def look(self): return self.presolve
look(Options())
""",
    "a task's own load rewinds a class": """
from slackwater import get_client
class Node:
    count = 0
def count_up():
    future = get_client().scatter([Node()])[0]
    Node.count += 1
    future.result()
    return Node.count
assert client.submit(count_up).result() == 1
""",
    "an earlier result has an earlier setting": """
class Model:
    scale = 1
earlier = sent(Model())
def scale(model): return model.scale
assert (first := client.submit(scale, earlier)).result() == 1
Model.scale = 2
assert client.submit(scale, earlier).result() == 2
assert client.submit(scale, model=earlier).result() == 2
""",
    "an earlier result has later globals and methods": """
import dask
SCALE, SETTINGS = 1, {"add": 0}
class Model:
    def look(self): return SCALE + SETTINGS["add"]
earlier = sent(Model())
def looks(): return client.submit(lambda model: model.look(), earlier, pure=False).result()
SCALE = 2
assert looks() == 2
SETTINGS["add"] = 10
assert looks() == 12
passed_on = sent(earlier)
Model.look = lambda self: -SCALE
assert looks() == -2
assert dask.delayed(lambda model: model.look())(passed_on).compute() == -2
Model.table = list(range(5000))
assert client.gather(client.map(lambda m, at: m.table[at], [earlier] * 2, [1, 2])) == [1, 2]
""",
    "an edit leaves an earlier result its constants": """
class State:
    scale = 1
    def look(self): return self.state is State.ON, self.scale
(door := State()).state = State.ON = State()
earlier = sent(door)
State.scale = 2
assert client.submit(lambda each: each.look(), earlier).result() == (True, 2)
assert earlier.result().look() == (True, 2)
""",
    "a task's own tasks see its change through an earlier result": """
from slackwater import get_client
class Model:
    scale = 1
def parent():
    earlier = get_client().submit(Model)
    Model.scale = 2
    return get_client().submit(lambda model: model.scale, earlier).result()
assert client.submit(parent).result() == 2
""",
    "an attribute that has been deleted stays so": """
class Model:
    scale = 1
earlier = sent(Model())
del Model.scale
assert not client.submit(hasattr, earlier, "scale").result()
assert not hasattr(earlier.result(), "scale")
""",
    "a change that can't be pickled fails no other task": """
import threading
class Model: pass
number = client.submit(lambda _: 1, Model())
Model.lock = threading.Lock()
assert client.submit(abs, number).result() == 1
""",
    "fused steps see each other's changes": """
import dask
class Node:
    count = 0
def step(_):
    Node.count += 1
    return Node()
def other(_): return Node.count
assert dask.delayed(other)(dask.delayed(step)(dask.delayed(step)(0))).compute() == 2
""",
    "a sentinel is one object in every result": """
MISSING = object()
class Cell:
    EMPTY = object()
    def __init__(self, _): self.value, self.state = MISSING, Cell.EMPTY
    def look(self): return self.value is MISSING and self.state is Cell.EMPTY
own, futures = Cell(0), client.map(Cell, range(3))
assert client.submit(lambda cells: all(map(Cell.look, cells)), [own, *futures]).result()
assert all(map(Cell.look, [own, *client.gather(futures)]))
def find(key): return {}.get(key, MISSING)
assert client.submit(find, 1).result() is MISSING
assert client.submit(lambda found: found is MISSING, client.submit(find, 2)).result()
""",
    "methods see the script's changes at once, and no task's": """
import contextlib, types
MISSING, SCALE, SETTINGS, NOTES = object(), 1, {"add": 0}, []
STATE, FITS = types.SimpleNamespace(fits=0), 0
def scale(): return SCALE
class Model:
    __task_local__ = True
    def __init__(self): self.cell = MISSING
    def fit(self):
        global FITS
        STATE.fits += 1
        FITS += 1
        return self
    @property
    def scale(self): return scale()
    @contextlib.contextmanager
    def opened(self): yield SCALE
    @classmethod
    def note(cls, *, text="a"): NOTES.append(text)
    def look(self):
        with self.opened() as again:
            return self.cell is MISSING, self.scale + again + SETTINGS["add"], STATE.fits
model = client.submit(Model().fit).result()
SCALE, SETTINGS["add"] = 2, 10
assert model.look() == (True, 14, 0)
model = client.submit(model.fit).result()
SCALE = 3
assert (model.look(), FITS) == ((True, 16, 0), 0)
STATE.fits = 7
model.note()
assert (model.look(), NOTES) == ((True, 16, 7), ["a"])
look(model)
""",
    "an earlier result sees an edit to large data": """
class Model:
    table = list(range(1_000_000))
earlier = sent(Model())
def first(model): return model.table[0]
assert (before := client.submit(first, earlier)).result() == 0
Model.table[0] = 5
assert client.submit(first, earlier).result() == 5
""",
    "an estimator that counts its fits is searched over": """
from sklearn.base import BaseEstimator, RegressorMixin, clone
class Mean(RegressorMixin, BaseEstimator):
    fits, __task_local__ = 0, True
    def __init__(self, shift=0): self.shift = shift
    def fit(self, X, y):
        Mean.fits += 1
        self.mean_ = sum(y) / len(y) + self.shift
        return self
    def predict(self, X): return [self.mean_] * len(X)
from sklearn.model_selection import GridSearchCV
X, y = [[at] for at in range(6)], [1.0, 2.0] * 3
for _ in range(2):
    models = client.gather(client.map(lambda at: Mean(at).fit(X, y), range(3), pure=False))
    search = GridSearchCV(clone(models[2]), {"shift": [0, 1]}, cv=3)
    assert client.submit(search.fit, X, y).result().best_params_ == {"shift": 0}
    assert repr(search.fit(X, y).best_estimator_) == "Mean()"
""",
    "a fetch leaves a class tied to the script's objects": """
import numpy as np
SETTINGS, TABLE, RATE = {"rate": 0}, np.zeros(2), 0
def rate(): return RATE
class Model:
    settings, table, steps = SETTINGS, TABLE, [rate]
    def __init__(self, given=SETTINGS): self.held = (self.settings, [given])
    def scaled(self, by): return by * RATE
    once = functools.partialmethod(scaled, 1)
    def look(self): return {self.settings["rate"], self.table[0], self.steps[0](), self.once()}
for RATE in 1, 2, 3:
    SETTINGS["rate"] = TABLE[0] = RATE
    model = client.submit(Model, pure=False).result()
    assert model.look() == {RATE} and model.held[0] is model.held[1][0] is SETTINGS
    look(model)
""",
    "enums have their attributes, aliases and combinations": """
import datetime, enum
class Unit(enum.IntEnum):
    def __new__(cls, metres, symbol):
        member = int.__new__(cls, metres)
        member._value_, member.symbols = symbol, [symbol]
        return member
class Length(Unit):
    KM = 1000, "km"
@dataclasses.dataclass(frozen=True)
class Terms:
    price: int
    discount: int = 0
class Plan(Terms, enum.Enum):
    GOLD = 100, 20
class Day(datetime.date, enum.Enum):
    def __new__(cls, text):
        member = datetime.date.__new__(cls, 2020, 1, len(text))
        member._value_ = text
        return member
class Feast(Day):
    FIRST = ONLY = "a"
Field = enum.Enum("Field", {"name": 1, "title": 1})
Right = enum.Flag("Right", {"READ": 1, "WRITE": 2, "EDIT": 3, "SEE": 1, "RUN": 4})
def seen():
    members = Length("km"), Plan.GOLD, Field.title, Right.READ | Right.RUN, Feast.ONLY
    names = [list(each.__members__) for each in (Field, Right, Feast)], list(Right), Right(3).name
    return members, names, Length.KM + 1, Length.KM.symbols, Plan.GOLD.discount, ~Right.RUN
symbols = Length.KM.symbols
assert client.submit(same, client.submit(seen)).result() == seen()
assert Length.KM.symbols is symbols
""",
    "enums of dates": """
import datetime, enum
for base in datetime.date, datetime.datetime, datetime.time, datetime.timedelta:
    class Day(base, enum.Enum):
        FIRST = 20, 1, 2
    assert client.submit(lambda day: (day, day == base(20, 1, 2)), Day.FIRST).result() == (
        Day.FIRST, True
    )
""",
    "a dataclass's required fields are known": """
@dataclasses.dataclass
class Order:
    id: int
    notes: list = dataclasses.field(default_factory=list)
    def look(self):
        fields = dataclasses.fields(self)
        return Order(1).notes, [each.default_factory is dataclasses.MISSING for each in fields]
look(Order(1))
""",
    "periods that a task wrote are read as periods": """
import tempfile, pandas as pd, pyarrow.parquet as pq
frame = pd.DataFrame({"month": [pd.Period("2020-01")], "band": [pd.Interval(0, 1)]})
with tempfile.TemporaryDirectory() as folder:
    client.submit(frame.to_parquet, f"{folder}/0.parquet").result()
    assert pq.read_table(folder).to_pandas(ignore_metadata=True).equals(frame)
""",
    "a fetch undoes no setting": """
import types
class Model:
    __version__, rates, rule = 1, types.MappingProxyType({"a": 1}), functools.partial(lambda: 1)
    def get(self, number): return number
    fixed = functools.partialmethod(get, 1)
    def look(self): return self.__version__, self.rates["a"], type(self).rule(), self.fixed()
earlier = sent(Model())
Model.__version__, Model.rates = 2, types.MappingProxyType({"a": 2})
Model.rule, Model.fixed = functools.partial(lambda: 2), functools.partialmethod(Model.get, 2)
assert client.submit(lambda model: model.look(), earlier).result() == (2, 2, 2, 2)
assert earlier.result().look() == (2, 2, 2, 2)
""",
    "counters and a cell that is run again fail nothing": """
results = []
for scale in 1, 2:
    class Model:
        __task_local__ = True
        calls, history, factor = 0, [], scale
        def run(self, number):
            Model.calls += 1
            Model.history.append(number)
            self.answer = number * self.factor
            return self
    futures = client.map(Model().run, range(4))
    Model().run(9)
    results += futures
assert [each.answer for each in client.gather(results)] == [0, 1, 2, 3, 0, 2, 4, 6]
""",
}


def run(cluster, script):
    command = [sys.executable, "-c", START + script, cluster.scheduler_address, cluster.token]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("case", CASES)
def test_a_scripts_class(cluster, case):
    run(cluster, CASES[case])


def test_a_result_is_a_copy_of_what_its_class_holds(cluster):
    """As any copy is, so an object that is equal only to itself is not found in a set."""
    script = """
import copy
class Unit:
    known = set()
    def __init__(self): Unit.known.add(self)
future = sent(unit := Unit())
later = Unit()
assert future.result() not in Unit.known and copy.copy(unit) not in Unit.known
assert Unit.known == {unit, later}
"""
    run(cluster, script)


HOLDERS = {  # how a task wraps a constant, and how to get it back
    "a deque": ("collections.deque([State.ON], 3)", "got[0]"),
    "an array": ("np.array([[State.ON, None]] * 2).T", "got[0, 1]"),
    "a masked array": ("np.ma.array([State.ON, None], mask=[0, 1])", "got[0]"),
    "a record array": ("np.rec.array([(1, State.ON)], 'i8,O')", "got.f1[0]"),
    "a frame": ("pd.DataFrame({'state': [State.ON]})", "got.state[0]"),
    "a list with its enum": ("[State.ON, State.ON.level]", "got[0]"),
    "an error": ("ValueError(State.ON)", "got.args[0]"),
    "a partial": ("functools.partial(id, State.ON)", "got.args[0]"),
    "a function": ("lambda state=State.ON: state", "got()"),
    "a list with its method": ("[State.ON, State.ON.look]", "got[0]"),
    "a bound method": ("State.ON.look", "got()"),
    "a list with a set's member": ("[State.ON, *State.rare]", "got[got[1] not in State.rare]"),
}


@pytest.mark.parametrize("case", HOLDERS)
def test_a_fetched_constant_is_the_one_that_its_class_has(cluster, case):
    wrapped, unwrapped = HOLDERS[case]
    script = f"""
import enum, numpy as np, pandas as pd
SETTINGS = dict(rate=1)
class State:
    settings = SETTINGS
    def look(self): return self
State.ON = first = State()
State.all, State.rare, first.level = [first], set([State()]), enum.Enum("Level", "LOW").LOW
got = client.submit(lambda: {wrapped}).result()
assert {unwrapped} is State.ON is State.all[0] and State.settings is SETTINGS
assert State.ON is first
"""
    run(cluster, script)


def test_tasks_do_not_share_a_class_as_they_do_not_on_distributed(cluster):
    script = """
import distributed
class Log:
    rows = []
def note(item): Log.rows.append(item)
client.gather(client.map(note, range(4)))
assert Log.rows == []
class Node:
    ids, __task_local__ = itertools.count(), True
    def __init__(self, _): self.id = next(Node.ids)
assert {each.id for each in client.gather(client.map(Node, range(8)))} == {0}
Node.ids = itertools.count()
with distributed.Client(n_workers=2, host="127.0.0.1", dashboard_address=None) as other:
    other.gather(other.map(note, range(4)))
    # Not instances: its client loads a result's type at some moment, which moves its own counter.
    futures = [other.submit(lambda at: Node(at).id, e, workers=[e]) for e in other.nthreads()]
    assert other.gather(futures) == [0, 0]
assert Log.rows == []
"""
    pytest.importorskip("distributed")
    run(cluster, script)


READINGS = {
    "a submit": "client.submit(id, future, pure=False).result()",
    "a method": "model.look()",
}


@pytest.mark.parametrize("case", READINGS)
def test_a_global_frame_is_not_pickled_for_each_call(cluster, case):
    script = f"""
import pandas as pd
def counted(frame, usual=pd.DataFrame.__getstate__):
    sys.readings = getattr(sys, "readings", 0) + 1
    return usual(frame)
pd.DataFrame.__getstate__ = counted
TABLE = pd.DataFrame({{"name": pd.Series(["a", "b"], dtype=object)}})
class Model:
    __task_local__ = True
    def fit(self):
        TABLE["number"] = 1
        return self
    def look(self): return TABLE.size
model = (future := client.submit(Model().fit)).result()
sys.readings = 0
for _ in range(20): {READINGS[case]}
assert sys.readings < 3, sys.readings
"""
    run(cluster, script)


UNLOADABLE = {
    "an object is in its own set": """
class Node:
    def __init__(self): self.name = "a"; self.near = {self}
    def __hash__(self): return hash(self.name)
    def look(self): return self in self.near
value, kind, text = Node(), AttributeError, "name"
""",
    "a base requires a keyword": """
class Base:
    def __init_subclass__(cls, *, name): cls.name = name
class Child(Base, name="a"):
    def look(self): return self.name
value, kind, text = Child(), TypeError, "__init_subclass__"
""",
}


@pytest.mark.parametrize("case", UNLOADABLE)
def test_what_cloudpickle_can_not_load_fails_by_name(cluster, case):
    script = """
import cloudpickle, subprocess
error = sent(value).exception()
assert isinstance(error, kind) and text in str(error), error
load = [sys.executable, "-c", "import pickle, sys; pickle.load(sys.stdin.buffer)"]
plain = subprocess.run(load, input=cloudpickle.dumps(value), capture_output=True)
assert kind.__name__ in plain.stderr.decode()
"""
    run(cluster, UNLOADABLE[case] + script)


EDITS = {
    "a list of constants": ("def helper(): return 3 in [1, 2, {}]", 3, 4),
    "a generator": ("def helper(): return sum(each * {} for each in [1])", 3, 4),
    "a lambda in a dict": ("RULES = dict(a=lambda: {}); helper = lambda: RULES['a']()", 3, 4),
    "a lambda in an object": ("helper = functools.partial(lambda n: n, {})", 3, 4),
    "another class": ("class helper:\n def __new__(cls): return {}", 3, 4),
    "an import": ("from {} import dumps; helper = lambda: dumps(1)", "json", "plistlib"),
    "data that is too deep to digest": (
        "DEEP = functools.reduce(lambda inner, _: [{}, inner], range(350), 0)\n"
        "def helper(): return DEEP[0]",
        3,
        4,
    ),
}


@pytest.mark.parametrize("case", EDITS)
def test_an_edit_reaches_a_task_on_an_earlier_result(cluster, case):
    cell, before, after = EDITS[case]
    script = f"""
class Model:
    def look(self): return helper()
exec({cell.format(before)!r})
earlier, first = sent(Model()), helper()
exec({cell.format(after)!r})
assert client.submit(lambda model: model.look(), earlier).result() == helper() != first
"""
    run(cluster, script)


ALIASES = {
    "in a set": """
class Unit: pass
Unit.known = {first := Unit(), second := Unit()}
client.submit(lambda: first).result()
assert second in Unit.known
""",
    "in a raised error": """
class State: pass
State.ON = State()
def fail(): raise ValueError(State.ON)
assert client.submit(fail).exception().args[0] is State.ON
""",
    "in a partial": """
SETTINGS = {}
class Model:
    settings = SETTINGS
    def __init__(self): self.size = functools.partial(len, self.settings)
assert client.submit(Model).result().settings is SETTINGS
""",
}


@pytest.mark.parametrize("case", ALIASES)
def test_a_class_keeps_the_scripts_objects(cluster, case):
    run(cluster, ALIASES[case])
