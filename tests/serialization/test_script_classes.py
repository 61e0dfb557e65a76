"""Classes that a script defines go to a cluster and back, and act as on one machine."""

import subprocess
import sys

import pytest

START = """
import abc, collections.abc, dataclasses, functools, itertools, sys
from slackwater import Client

client = Client(sys.argv[1])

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
    def __call__(self, key):
        COUNT[0] += 1
        SEEN[key] = 1
class Reader:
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
    "a task's change arrives": """
class Model:
    mode = "off"
def switch(mode):
    Model.mode = mode
    return Model()
assert client.submit(switch, "on").result().mode == "on"
Model.mode = "other"
assert client.submit(switch, "off").result().mode == "off"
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
    "a global that a task filled arrives": """
WORDS = {}
class Model:
    def fit(self):
        WORDS["a"] = 1
        return self
    def look(self): return WORDS["a"]
assert client.submit(Model().fit).result().look() == 1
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
    "a task's change reaches a task that names the class": """
WORDS = {}
class Model:
    mode = "off"
    def fit(self):
        Model.mode, WORDS["a"] = "on", 1
        return self
    def look(self): return self.mode, WORDS.get("a")
fitted, other = client.submit(Model().fit), sent(Model())
assert client.submit(lambda model: Model.look(model), fitted).result() == ("on", 1)
assert client.submit(lambda a, b: a.look(), fitted, other).result() == ("on", 1)
assert client.submit(lambda: Model().look()).result() == ("off", None)
""",
    "a task's change does not undo a later one": """
class Model:
    mode = "off"
def switch(mode, *_):
    Model.mode = mode
    return Model()
first = client.submit(switch, "a")
second = client.submit(switch, "b", first)
assert (second.result().mode, first.result().mode) == ("b", "b")
third = client.submit(switch, "c")
Model.mode = "d"
assert third.result().mode == "d"
assert client.submit(lambda model: model.mode, third).result() == "d"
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
    "registries and caches get every side's entries": """
CACHE, SCALE = {}, 1
class Unit:
    known = {}
    def __init__(self, name):
        self.name, Unit.known[name], CACHE[name] = name, len(name), name.upper()
    def look(self): return SCALE * self.known[self.name], CACHE[self.name]
futures = client.map(Unit, ["m", "kg"])
own = Unit("mol")
def looks(units): return [each.look() for each in units]
expected = [(1, "M"), (2, "KG"), (3, "MOL")]
assert client.submit(looks, [*futures, own]).result() == expected
assert client.submit(lambda units: sorted(units[0].known), futures).result() == ["kg", "m", "mol"]
assert looks([*client.gather(futures), own]) == expected
SCALE = 2
assert own.look() == (6, "MOL")
""",
    "a cache that has been emptied stays so": """
class Model:
    cache = {"a": 1}
    def fill(self):
        self.cache["b"] = 2
        return self
future = client.submit(Model().fill)
Model.cache.clear()
assert future.result().cache == {}
future = client.submit(Model().fill)
Model.cache = {}
assert future.result().cache == {}
""",
    "dicts that tasks assign are not merged": """
class Model:
    settings = {}
def configure(name):
    Model.settings = {name: 1}
    return Model()
assert client.gather(client.map(configure, "ab"))[0].settings == {"b": 1}
""",
    "methods that a task has changed follow the script again": """
CALLS, SCALE = 0, 1
class Model:
    def fit(self):
        global CALLS
        CALLS += 1
        return self
    def look(self): return CALLS, SCALE
model = client.submit(Model().fit).result()
SCALE = 2
assert client.submit(model.look).result() == model.look() == (1, 2)
SCALE = 3
assert (CALLS, model.look()) == (1, (1, 3))
CALLS = 0
assert model.look() == (0, 3)
""",
    "a task's flag does not make the script skip its own set-up": """
import os
READY = False
def prepare():
    global READY
    if not READY: os.environ["PREPARED"], READY = "yes", True
    return os.environ.get("PREPARED")
class Model:
    def fit(self): return prepare() and self
    def look(self): return READY
assert client.submit(Model().fit).result().look()
assert prepare() == "yes"
""",
    "tables that each task fills alike on first use can be read": """
class Text:
    words, stops = [], set()
    def __init__(self, at):
        self.at = at
        if not Text.words:
            for word in "abc": Text.words.append(word)
        self.stops.update("xy")
    def look(self): return self.words[self.at], len(self.words), len(self.stops)
futures, expected = client.map(Text, range(3)), [(word, 3, 2) for word in "abc"]
assert client.submit(lambda texts: list(map(Text.look, texts)), futures).result() == expected
assert list(map(Text.look, client.gather(futures))) == expected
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
    "a global list that a task added to can be emptied": """
ROWS = []
class Model:
    def fit(self):
        ROWS.append(1)
        return self
    def look(self): return len(ROWS)
model = client.submit(Model().fit).result()
assert model.look() == len(ROWS) == 1
ROWS.clear()
assert model.look() == 0
look(model)
""",
    "copies of methods see the script's changes at once": """
import contextlib, types
MISSING, SCALE, SETTINGS, NOTES = object(), 1, {"add": 0}, []
STATE, FITS = types.SimpleNamespace(fits=0), 0
def scale(): return SCALE
class Model:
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
assert model.look() == (True, 14, 1)
model = client.submit(model.fit).result()
SCALE = 3
assert (model.look(), FITS) == ((True, 16, 2), 2)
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
    "settings and caches that tasks assign side by side can be read": """
class Model:
    width, cache, names = 0, {}, []
    def fit(self, width):
        Model.width, Model.names = width, [width]
        Model.cache.update({width: Model.width + 1})
        self.total = Model.width * 2
        self.total += Model.width
        return self
client.gather(client.map(Model().fit, [1, 2]))
assert (Model.width, Model.names, Model.cache) == (2, [2], {1: 2, 2: 3})
""",
    "an estimator that counts its fits is searched over": """
from sklearn.base import BaseEstimator, RegressorMixin, clone
class Mean(RegressorMixin, BaseEstimator):
    fits = 0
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
    "a global list gets what each task has appended": """
SEEN = ["first"]
class Row:
    def __init__(self, number, *_): SEEN.extend([number] * number)
futures = client.map(Row, [1, 2, 1], pure=False)
last = client.submit(Row, 3, *futures[1:])
for each in [last, *futures, last]: each.result()
assert SEEN == ["first", 1, 2, 2, 1, 3, 3, 3]
SEEN.clear()
client.gather([*futures, *client.map(Row, [2, 1], pure=False)])
assert SEEN == [2, 2, 1]
""",
    "a global list that each task fills on first use is filled once": """
WORDS = []
class Text:
    def __init__(self, _):
        if not WORDS: WORDS.extend("ab")
client.gather(client.map(Text, range(3)))
assert WORDS == ["a", "b"]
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
    command = [sys.executable, "-c", START + script, cluster.scheduler_address]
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


HOLDERS = {  # how a task wraps a constant, how to get it back, and whether the class is untouched
    "a deque": ("collections.deque([State.ON], 3)", "got[0]", True),
    "an array": ("np.array([[State.ON, None]] * 2).T", "got[0, 1]", True),
    "a frame": ("pd.DataFrame({'state': [State.ON]})", "got.state[0]", True),
    "a list with its enum": ("[State.ON, State.ON.level]", "got[0]", True),
    "an error": ("ValueError(State.ON)", "got.args[0]", False),
    "a partial": ("functools.partial(id, State.ON)", "got.args[0]", False),
    "a list with its method": ("[State.ON, State.ON.look]", "got[0]", False),
    "a bound method": ("State.ON.look", "got()", False),
    "a list with a set's member": (
        "[State.ON, *State.rare]",
        "got[got[1] not in State.rare]",
        False,
    ),
}


@pytest.mark.parametrize("case", HOLDERS)
def test_a_fetched_constant_is_the_one_that_its_class_has(cluster, case):
    wrapped, unwrapped, is_untouched = HOLDERS[case]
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
assert State.ON is first or not {is_untouched}
"""
    run(cluster, script)


TALLIES = {
    "a count": ("0", "Node.seen += 1", "3"),
    "a sum": ("0.0", "Node.seen = Node.seen + item + 1", "6"),
    "a list": ("[]", "self.seen.append(item)", "[0, 1, 2]"),
    "equal items": ("[]", "self.seen.append(1)", "[1, 1, 1]"),
    "items after a heading": (
        "[]",
        "if not self.seen: self.seen.append(0)\n        self.seen.append(1)",
        "[0, 1, 1, 1]",
    ),
    "a set": ("set()", "type(self).seen.update([item])", "{0, 1, 2}"),
    "a counter": ("collections.Counter()", "Node.seen['all'] += 1", "{'all': 3}"),
    "a table": ("{}", "Node.seen['all'] = Node.seen.get('all', 0) + 1", "{'all': 3}"),
    "groups": ("{}", "Node.seen.setdefault(0, []).append(item)", "{0: [0, 1, 2]}"),
}


@pytest.mark.parametrize("case", TALLIES)
def test_what_tasks_add_to_is_whole_or_can_not_be_read(cluster, case):
    start, addition, total = TALLIES[case]
    script = f"""
import inspect
class Node:
    seen = {start}
    def __init__(self, item, _=None):
        {addition}
        self.before = str(Node.seen)
def is_short(*nodes):
    try: type(nodes[0]).seen
    except RuntimeError as error: return "Node.seen is incomplete" in str(error)
def in_turn():
    node = None
    for item in range(3): node = client.submit(Node, item, node, pure=False)
    return node.result().seen

futures = client.map(Node, range(3))
assert client.submit(is_short, *futures).result()
assert is_short(*client.gather(futures))
assert is_short(Node(3), client.submit(Node, 4).result(), inspect.getmembers(Node))
assert client.submit(is_short, futures[0]).result()
Node.seen = {start}
assert in_turn() == {total}
Node.seen = {start}
assert [client.submit(Node, at, pure=False).result() for at in range(3)][0].seen == {total}
future = client.submit(Node, 5)
Node(6)
assert is_short(future.result())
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
    ids = itertools.count()
    def __init__(self, _): self.id = next(Node.ids)
assert {each.id for each in client.gather(client.map(Node, range(8)))} == {0}
Node.ids = itertools.count()
with distributed.Client(n_workers=2, host="127.0.0.1", dashboard_address=None) as other:
    other.gather(other.map(note, range(4)))
    futures = [other.submit(Node, at, workers=[each]) for at, each in enumerate(other.nthreads())]
    assert [each.id for each in other.gather(futures)] == [0, 0]
assert Log.rows == []
"""
    pytest.importorskip("distributed")
    run(cluster, script)


def test_a_set_up_flag_comes_back_with_an_instance_as_on_distributed(cluster):
    script = """
import distributed
SOURCE = '''
class Model:
    def fit(self):
        global READY
        self.has_set_up, READY = not READY, True
        return self
'''
def set_ups(client, *workers):
    exec(SOURCE, names := {"__name__": "__main__", "READY": False})
    fit = lambda at: client.submit(names["Model"]().fit, workers=at, pure=False).result()
    return [fit(each).has_set_up for each in workers]
assert set_ups(client, None, None) == [True, False]
with distributed.Client(n_workers=2, host="127.0.0.1", dashboard_address=None) as other:
    assert set_ups(other, *other.nthreads()) == [True, False]
"""
    pytest.importorskip("distributed")
    run(cluster, script)


HARMLESS = {
    "a count for a log line": """
class Model:
    calls = 0
    def label(self): return f"call {self.calls}"
    def fit(self, at):
        Model.calls += 1
        self.label()
        return self
""",
    "a set of what has been said": """
class Model:
    warned = set()
    def warn(self, at): self.warned.add(at)
    def fit(self, at):
        if at not in self.warned: self.warn(at)
        return self
""",
    "a memo list": """
class Model:
    squares = []
    def grow(self, at):
        while len(self.squares) <= at: self.squares.append(len(self.squares) ** 2)
    def fit(self, at):
        self.grow(at)
        assert self.squares[at] == at * at
        return self
""",
}


@pytest.mark.parametrize("case", HARMLESS)
def test_code_that_needs_no_total_is_told_how_to_read_a_tally(cluster, case):
    script = """
try:
    for start in 0, 4:
        client.gather(client.map(Model().fit, range(start, start + 4)))
except RuntimeError as error:
    assert "side by side" in str(error) and "keep it in the instance" in str(error), error
else:
    raise AssertionError("a short tally was read")
"""
    run(cluster, HARMLESS[case] + script)


READINGS = {
    "a submit": "client.submit(id, future, pure=False).result()",
    "a copied method": "model.look()",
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


OPEN = {
    "some-shared-values-still-part, in a set": """
class Unit: pass
Unit.known = {first := Unit(), second := Unit()}
client.submit(lambda: first).result()
assert second in Unit.known
""",
    "some-shared-values-still-part, in a raised error": """
class State: pass
State.ON = State()
def fail(): raise ValueError(State.ON)
assert client.submit(fail).exception().args[0] is State.ON
""",
    "some-shared-values-still-part": """
SETTINGS = {}
class Model:
    settings = SETTINGS
    def __init__(self): self.size = functools.partial(len, self.settings)
assert client.submit(Model).result().settings is SETTINGS
""",
    "cleared-class-cache-comes-back": """
class Model:
    cache = {}
    def fill(self): return self.cache.update(a=1) or self
earlier = client.submit(Model().fill)
Model.cache.clear()
assert earlier.result().cache == {}
""",
    "global-keeps-one-tasks-additions": """
COUNT = 0
class Row:
    def __init__(self, _):
        global COUNT
        COUNT += 1
client.gather(client.map(Row, range(3)))
assert COUNT == 3
""",
    "set-up-flag-skips-other-processes": """
import uuid
READY, NAME = False, uuid.uuid4().hex
class Model:
    def __init__(self):
        global READY
        if not READY: vars(sys)[NAME] = READY = True
        self.is_set_up = hasattr(sys, NAME)
for worker in client.nthreads():
    assert client.submit(Model, workers=worker, pure=False).result().is_set_up
""",
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see its file in journal/bugs")
@pytest.mark.parametrize("case", OPEN)
def test_an_open_bug(cluster, case):
    run(cluster, OPEN[case])
