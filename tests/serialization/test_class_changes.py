"""A task's change to a script's class goes nowhere, and no instance arrives silently without it."""

import pytest

from tests.serialization.test_script_classes import run

CHANGES = """
import pytest
from slackwater import ClassChanged
CHANGES = [
    ("0", "{} += 1"), ("False", "{} = True"), ("None", "{} = str(item)"), ("[]", "{}.append(item)"),
    ("set()", "{}.add(item)"), ("dict()", "{}[item] = 1"), ("dict(a=1)", "{}.clear()"),
    ("collections.Counter()", "{}['all'] += 1"), ("np.zeros(3)", "{}[item] = 1"),
    ("types.SimpleNamespace()", "{}.n = 1"), ("dict(a=[])", "{}['a'].append(item)"),
]
SOURCE = '''
import collections, types, numpy as np
SEEN = {start}
class Node:
    seen, __task_local__ = {start}, {is_local}
    def __init__(self, item):
        global SEEN
        {change}
        self.item = item
    def look(self): return str({place})
'''
def kinds(is_local):
    for (start, change), place in itertools.product(CHANGES, ["SEEN", "Node.seen"]):
        change = change.format(place)
        exec(SOURCE.format(**locals()), names := {"__name__": "__main__"})
        yield names["Node"], place, names["Node"].look(None)
"""

CASES = {
    "a change fails its task by name": CHANGES
    + """
for kind, place, before in kinds(False):
    with pytest.raises(ClassChanged, match=f"{place} in its own copy of the class Node"):
        client.gather(client.map(kind, range(3)))
    assert kind.look(None) == before
""",
    "a task-local change reaches nobody": CHANGES
    + """
for kind, _, before in kinds(True):
    futures = client.map(kind, range(3))
    assert client.submit(lambda node: node.look(), futures[1]).result() == before
    assert [(e.item, e.look()) for e in client.gather(futures)] == [(n, before) for n in range(3)]
""",
    "a cleared cache does not come back": """
class Pricer:
    rate, cache = 10, {}
    def price(self): return self.cache.setdefault(3, 3 * self.rate)
    def warm(self): return self.price() and self
assert "Pricer.cache" in str(client.submit(Pricer().warm).exception())
Pricer.__task_local__ = True
earlier = client.submit(Pricer().warm)
Pricer.rate = 20
Pricer.cache.clear()
assert client.submit(lambda each: each.price(), earlier).result() == earlier.result().price() == 60
""",
    "every process is set up": """
import uuid
READY, NAME = False, uuid.uuid4().hex
class Model:
    __task_local__ = True
    def set_up(self):
        global READY
        if not READY: vars(sys)[NAME] = READY = True
        self.is_set_up = hasattr(sys, NAME)
        return self
model = Model()
for worker in client.nthreads():
    model = client.submit(lambda each: each.set_up(), model, workers=worker)
    assert model.result().is_set_up
assert model.result().set_up().is_set_up
""",
    "a memo in a closure": """
def memo(method, seen=None):
    seen = {}
    return lambda self: seen.setdefault(1, 1) and method(self)
class Model:
    @memo
    def fit(self): return self
assert "closure" in str(client.submit(Model().fit).exception())
Model.__task_local__ = True
assert type(client.submit(Model().fit).result()) is Model
""",
    "a change that is put back is none": """
from slackwater import get_client
class Model:
    scale = 1
def parent():
    Model.scale = 2
    model = get_client().submit(Model).result()
    model.seen = model.scale
    Model.scale = 1
    return model
assert (client.submit(parent).result().seen, Model.scale) == (2, 1)
""",
    "to read a library's object does not change it": """
import decimal, logging, pathlib, re, numpy as np, pandas as pd, scipy.sparse, scipy.stats, xarray
from pandas.tseries.holiday import USFederalHolidayCalendar
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.linear_model import Ridge
from sklearn.neighbors import NearestNeighbors
from sklearn.pipeline import make_pipeline
from sklearn.tree import DecisionTreeRegressor
class Settings:
    @functools.cached_property
    def sizes(self): return [1]
USES = [
    (make_pipeline(TfidfVectorizer(), Ridge()).fit(["aa", "bb"], [0, 1]), "it.predict(['aa'])"),
    (DecisionTreeRegressor().fit([[0], [1]], [0, 1]), "it.predict([[1]])"),
    (scipy.sparse.csr_array(([1], [0], [0, 1])), "it.has_sorted_indices, it.max(), it @ it"),
    (scipy.stats.norm(), "it.pdf(0), it.ppf(0.3)"),
    (pd.DataFrame({"a": [1], "b": "x"}).assign(c=2), "it.values, it.merge(it), it.loc[0], it.T"),
    (pd.DataFrame({"a": [1], "b": "x", "c": 2}).set_index(["a", "b"]), "it.loc[1], it.unstack()"),
    (pd.Series(["a"], pd.date_range("2020", periods=1), "category"), "it['2020'], it.str.len()"),
    (NearestNeighbors(algorithm="kd_tree").fit([[0], [1]]), "it.kneighbors([[1]], 1)"),
    (scipy.spatial.Delaunay([[0, 0], [0, 1], [1, 0]]), "it.find_simplex([0, 0])"),
    (np.ma.array([1, 2], mask=[0, 1]), "it.filled()"),
    (xarray.DataArray([1, 2], {"x": [1, 2]}), "it.sel(x=1), it.attrs, it.encoding"),
    (xarray.Dataset({"a": ("x", [1])}, {"x": [1]}), "it.sel(x=1), it.attrs, it.mean()"),
    (pathlib.Path("a/b"), "str(it), hash(it), it.parts"),
    (logging.getLogger("script"), "it.info('a')"),
    (re.compile("a"), "it.sub('b', 'a')"),
    (Settings(), "it.sizes"),
    (pd.DataFrame({"a": pd.array([1, None]), "b": pd.array([True, None])}), "it.merge(it)"),
    (pd.DataFrame({"a": [1], "b": "x"}).groupby("b"), "it.get_group('x'), it.a.sum()"),
    (pd.Int64Dtype(), "it.kind"),
    (USFederalHolidayCalendar(), "it.holidays('2020', '2021')"),
    (decimal.Context(3), "it.divide(1, 3)"),
    (scipy.sparse.csr_array(([1, 2, 3], [1, 0, 1], [0, 3])), "it.max()"),
    (scipy.sparse.coo_array(([1, 2, 3], ([1, 0, 1], [0, 0, 0]))), "it.max()"),
    (scipy.sparse.csc_matrix(([1, 2], [1, 0], [0, 2])), "it.max()"),
]
for IT, use in USES:
    class Model:
        def __init__(self, use): eval(use, {"it": IT})
    assert not client.submit(Model, use).exception(), use
""",
    "to fit a library's object does": """
from sklearn.linear_model import Ridge
RIDGE = Ridge()
class Model:
    def __init__(self): RIDGE.fit([[0], [1]], [0, 1])
assert "the global RIDGE" in str(client.submit(Model).exception())
""",
    "a library's private fields and cached objects count": """
import scipy.stats, sklearn.base
from dateutil.rrule import rrule
(known := sklearn.base.BaseEstimator())._rate = 0
known._name = None
class Reducing(rrule):
    def __reduce_ex__(self, protocol): return super().__reduce_ex__(protocol)
for IT, use, change in [
    (known, "repr(it)", "it._rate = 5"),
    (known, "it.get_params()", "it._name = 'a'"),
    (known, "it.get_params()", "it._is_fitted = True"),
    (rrule(0, count=2), "it.count()", "it._count = 5"),
    (Reducing(0, count=2), "it.count()", "it._count = 5"),
    (scipy.stats.Covariance.from_precision([[1]]), "it.covariance", "it.covariance[0] = 5"),
]:
    class Model:
        def __init__(self, code): exec(code, {"it": IT})
    assert not client.submit(Model, use).exception(), use
    assert "the global IT" in str(client.submit(Model, change).exception()), change
""",
    "a cache counts once it is assigned": """
import pandas as pd, scipy.sparse, uuid
class Settings:
    @functools.cached_property
    def rate(self): return uuid.uuid4().int
    @functools.cached_property
    def sizes(self): return [self, self.rate]
(known := Settings()).sizes
for IT, use, change in [
    (Settings(), "it.rate", "it.rate = 5"),
    (Settings(), "it.sizes; del it.rate", "it.rate += 1"),
    (Settings(), "it.sizes", "it.sizes.append(1)"),
    (known, "it.sizes", "it.rate = 5"),
    (known, "it.sizes", "del it.rate"),
    (pd.arrays.SparseArray([0, 1]), "it.sum()", "it.fill_value = 5"),
    (scipy.sparse.csr_array(([1, 2], [1, 0], [0, 2])), "it.max()", "it.indices[:] = 0, 1"),
]:
    class Model:
        def __init__(self, code): exec(code, {"it": IT})
    assert not client.submit(Model, use).exception(), use
    assert "the global IT" in str(client.submit(Model, change).exception()), change
""",
    "an enum's members are part of it": """
import enum
class Level(enum.Enum):
    LOW = 1
    @functools.cached_property
    def label(self): return self.name.lower()
    def change(self):
        self.rate = 5
        return self
    def look(self): return getattr(self, "rate", None)
assert client.submit(lambda: Level.LOW.label and Level.LOW).result() is Level.LOW
earlier = sent(Level.LOW)
for rate in None, 1, 2, None:
    vars(Level.LOW).update(rate=rate) if rate else vars(Level.LOW).pop("rate", None)
    for Level.__task_local__ in [False, True] * 3:
        changed = client.submit(Level.LOW.change, pure=False)
        if Level.__task_local__:
            assert client.submit(lambda each: each.look(), changed).result() == rate
            assert changed.result().look() == rate
        else:
            assert "Level.LOW" in str(changed.exception())
    assert client.submit(lambda each: each.look(), earlier).result() == rate
    assert client.submit(lambda _: Level.LOW.look(), earlier).result() == rate
""",
    "an enum's property may keep its result": """
import enum
class Level(enum.Enum):
    LOW = 1
    def __init__(self, _): self._sizes = None
    @property
    def label(self):
        if not hasattr(self, "_label"): self._label = self.name.lower()
        return self._label
    @property
    def sizes(self):
        if self._sizes is None: self._sizes = [self.value]
        return self._sizes
    @property
    def double(self):
        try: return self._double
        except AttributeError: self._double = 2 * self.value
        return self._double
    @property
    def ticket(self):
        self._sizes = (self._sizes or []) + [1]
def use(code): return exec(code, {"it": Level.LOW}) or Level.LOW
for _ in range(3):
    future = client.submit(use, "it.label, it.sizes, it.double, it.sizes", pure=False)
    assert client.submit(lambda each: each.sizes, future).result() == [1]
    assert future.result() is Level.LOW
for change in "it._label = 'a'", "it.double; it._double = 5", "it.sizes.append(2)", "it.ticket":
    assert "Level.LOW" in str(client.submit(use, change).exception()), change
""",
    "a task that returns nothing may set a parameter for its own use": """
import pathlib, tempfile
class Config:
    seed = 0
def save(path): path.write_text(str(Config.seed))
def run(seed, path):
    Config.seed = seed
    save(path)
with tempfile.TemporaryDirectory() as folder:
    client.submit(run, 3, path := pathlib.Path(folder, "seed")).result()
    assert path.read_text() == "3"
""",
    "a task that returns nothing may cache, count, and set up its own tasks": """
from slackwater import get_client
class Writer:
    table, size, count, is_ready, scale = None, 0, 0, False, 1
def load(): Writer.table, Writer.size = [1], 1
def count(): Writer.count += 1
def set_up(): Writer.is_ready = True
def parent():
    Writer.scale = 2
    assert get_client().submit(lambda: Writer.scale).result() == 2
assert client.gather([client.submit(each) for each in (load, count, set_up, parent)]) == [None] * 4
""",
    "a protocol's first instance changes nothing": """
import typing
class Sized(typing.Protocol): pass
class Base:
    def __init__(self): self.size = SIZE
class Model(Sized, Base): pass
SIZE = 0
earlier = client.submit(Model)
for SIZE in range(1, 8):
    assert client.submit(lambda each: type(each)(), earlier).result().size == SIZE
    assert client.submit(Model).result().size == (SIZE if SIZE < 4 else Model().size)
""",
    "a generator that is always seeded first holds nothing": """
import numpy as np
from random import Random, random, seed
OWN, LEGACY = Random(), np.random.RandomState()
class Model:
    def __init__(self, number):
        OWN.seed(number)
        LEGACY.seed(number)
        seed(number or 9)
        self.numbers = [random() + OWN.random() + LEGACY.rand() for _ in range(2)]
for number, model in enumerate(client.gather(client.map(Model, range(3)))):
    assert model.numbers == Model(number).numbers
class Stream:
    def __init__(self, number): seed(number)
    def draw(self): return random()
class Sometimes:
    def __init__(self, number):
        if number: seed(number)
        random()
class Chained:
    def __init__(self, number): seed(random())
for kind in Stream, Sometimes, Chained:
    assert "the global random" in str(client.submit(kind, 1).exception())
""",
    "a memoized id is not lost": """
import toolz, uuid
from slackwater import ClassChanged
alias = toolz.memoize(lambda name: uuid.uuid4().hex)
class Model:
    def __init__(self): self.id = alias("a")
    def look(self): return self.id == alias("a")
future = client.submit(Model)
assert type(future.exception()) is ClassChanged or future.result().look()
""",
    "a class may cache a model for a task that returns no instance": """
class Scorer:
    model = None
    @classmethod
    def score(cls, row):
        cls.model = cls.model or {"weight": 2}
        return row * cls.model["weight"]
assert client.gather(client.map(Scorer.score, range(3))) == [0, 2, 4] and Scorer.score(3) == 6
""",
    "to write to a frame does, whatever its type": """
import pandas as pd
for dtype in "Int64", "Float64", "boolean", "int64[pyarrow]", "string", "category":
    TABLE = pd.DataFrame({"a": [0, 1]}).astype(dtype)
    class Model:
        def __init__(self): TABLE.iloc[0, 0] = TABLE.iloc[1, 0]
    assert "the global TABLE" in str(client.submit(Model).exception()), dtype
""",
    "data may have a name like a special method's": """
class Model:
    __registry__, __latest__ = {}, None
    def register(self): return self.__registry__.setdefault("a", self)
    def note(self):
        Model.__latest__ = self
        return self
assert "Model.__registry__" in str(client.submit(Model().register).exception())
assert "Model.__latest__" in str(client.submit(Model().note).exception())
class Unnamed:
    __registry__ = {}
def register(): return Unnamed.__registry__.setdefault("a", Unnamed())
assert "Unnamed.__registry__" in str(client.submit(register).exception())
import pydantic
class Checked(pydantic.BaseModel):
    size: int = 1
    _unit: str = "m"
    def grow(self): return setattr(self, "size", 2) or self
assert client.submit(Checked().grow).result().size == 2
earlier = sent(Model())
Model.__registry__["b"] = 1
assert client.submit(lambda each: each.__registry__, earlier).result() == {"b": 1}
@dataclasses.dataclass
class Row:
    size: int = 1
    def look(self): return [*self.__dataclass_fields__], Bare().names
class Bare(Model):
    def __init__(self): self.names = self.__doc__ or [*Bare.__annotations__]
row, _ = client.submit(lambda: (Row(), Bare())).result()
assert row.look() == (["size"], [])
look(row)
""",
    "a task-local change need not pickle": """
import sqlite3
class Model:
    database, __task_local__ = None, True
    def __init__(self):
        Model.database = Model.database or sqlite3.connect(":memory:")
        self.row = Model.database.execute("select 1").fetchone()
assert (client.submit(Model).result().row, Model.database) == ((1,), None)
Model.__task_local__ = False  # so the result stays in its process
assert client.submit(lambda each: bool(each.database), client.submit(Model, pure=False)).result()
""",
    "what set-up adds to a class stays": """
import cloudpickle, enum
from slackwater import WorkerPlugin, get_client
COUNT, Kind = 0, enum.Enum("Kind", "A")
class Table(WorkerPlugin):
    def setup(self, worker):
        global COUNT
        Table.rows, Kind.A.rows, COUNT = [1], [2], COUNT + 1
    def teardown(self, worker): pass
client.register_plugin(Table(), name="table")
try:
    for _ in range(8):
        assert client.submit(lambda: (Table.rows, Table()), pure=False).result()[0] == [1]
        assert client.submit(lambda: (Kind.A.rows, Kind.A), pure=False).result()[0] == [2]
finally:
    client.unregister_worker_plugin("table")
""",
    "an edit reaches the scheduler's side after a call there has counted": """
class Model:
    calls, scale = 0, 1
def look():
    Model.calls += 1
    return Model.scale
assert client.run_on_scheduler(look) == 1
Model.scale = 2
assert client.run_on_scheduler(look) == 2
""",
    "an edit reaches a running task that has a cache": """
from slackwater import Queue
class Model:
    cache, scale, __task_local__ = {}, 1, True
def serve(models, answers):
    for _ in range(2):
        (model := models.get()).cache["a"] = 1
        answers.put(model.scale)
server = client.submit(serve, models := Queue(), answers := Queue())
for Model.scale in 1, 2:
    models.put(Model())
    assert answers.get() == Model.scale
""",
    "an error is raised as itself": """
class Failed(Exception):
    count = 0
def fail():
    Failed.count += 1
    raise Failed
assert type(client.submit(fail).exception()) is Failed and Failed.count == 0
""",
    "no other way out is silent": """
import pytest
from slackwater import ClassChanged, Queue, get_client
class Model:
    mode = "off"
def switch(send):
    Model.mode = "on"
    return send(Model())
queue = Queue()
assert type(client.submit(switch, queue.put).exception()) is ClassChanged and not queue.qsize()
inner = client.submit(switch, lambda model: [get_client().submit(same, model)]).result()
with pytest.raises(ClassChanged, match="Model.mode"):
    inner[0].result()
""",
}


@pytest.mark.parametrize("case", CASES)
def test_a_tasks_change(cluster, case):
    run(cluster, CASES[case])


def test_a_change_by_a_task_that_returns_no_instance_reaches_nobody(cluster):
    script = """
class Model:
    rate = 0
def change():
    Model.rate = 5
    return Model.rate
assert client.submit(change).result() == 5
assert Model.rate == 0 and client.gather(client.map(lambda _: Model.rate, range(8))) == [0] * 8
"""
    run(cluster, script)


USES = {
    "memoized": ("import toolz; RATES = toolz.memoize(lambda day: 2)", "RATES(1)"),
    "cached dict": ("RATES = Rates()", "RATES.known.setdefault(1, 2)"),
    "defaultdict": ("RATES = collections.defaultdict(lambda: 2)", "RATES['a']"),
}


@pytest.mark.parametrize("use", USES)
def test_a_use_that_changes_a_global_needs_task_local(cluster, use):
    script = """
from slackwater import ClassChanged
class Rates:
    @functools.cached_property
    def known(self): return dict()
{}
class Model:
    def __init__(self): self.rate = {}
assert type(client.submit(Model).exception()) is ClassChanged
Model.__task_local__ = True
assert client.submit(Model, pure=False).result().rate == 2
"""
    run(cluster, script.format(*USES[use]))
