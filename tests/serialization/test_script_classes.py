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
class Node:
    count, ids, names, by_name = 0, itertools.count(), set(), {}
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
}


@pytest.mark.parametrize("case", CASES)
def test_a_scripts_class(cluster, case):
    command = [sys.executable, "-c", START + CASES[case], cluster.scheduler_address]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert done.returncode == 0, done.stderr
