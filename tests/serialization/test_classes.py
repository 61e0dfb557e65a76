"""A script's class has attributes and globals that hash its own instances."""

import pickle
import subprocess
import sys

import pytest

from slackwater.serialization import classes, deserialize

SCRIPT = """
import dataclasses, enum, sys, typing
from slackwater.serialization import classes, serialize

class Base:
    def look(self): return self in ALL and self in type(self).OWN and NESTED[frozenset([self])]

@dataclasses.dataclass(frozen=True)
class Frozen(Base):
    x: int

@dataclasses.dataclass(frozen=True, slots=True)
class Slotted:
    x: int
    look = Base.look

class ByHand:
    def __init__(self, x): self.x = x
    def key(self): return self.x
    def __eq__(self, other): return self.key() == other.key()
    def __hash__(self): return hash(self.key())
    look = Base.look

class Child(ByHand): pass

class Restored(ByHand):
    def __getstate__(self): return {{"stored": self.x}}
    def __setstate__(self, state): self.x = state["stored"]

class Pair(typing.NamedTuple):
    x: int
    y: int = 0
    look = Base.look

class Level(enum.Enum):
    A, B, C = range(3)
    def __hash__(self): return self.value
    look = Base.look

kind = {kind}
members = [kind(n) for n in range(3)]
ALL = {container}(dict.fromkeys(members, 1))
kind.OWN = set(members)
NESTED = {{frozenset([each]): True for each in members}}
sys.stdout.buffer.write({dump})
"""


def dumped(kind, container, dump):
    script = SCRIPT.format(kind=kind, container=container, dump=dump)
    return subprocess.check_output([sys.executable, "-c", script])


@pytest.mark.parametrize(
    "kind", ["Frozen", "Slotted", "ByHand", "Child", "Restored", "Pair", "Level"]
)
@pytest.mark.parametrize("container", ["set", "frozenset", "dict"])
@pytest.mark.parametrize("value", ["kind, ALL", "ALL, kind"])
def test_members_are_found(kind, container, value):
    loaded = deserialize(memoryview(dumped(kind, container, f"serialize(({value})).tobytes()")))
    kind, members = loaded if value.startswith("kind") else reversed(loaded)
    assert len(members) == 3
    assert all(kind(n) in members and kind(n).look() for n in range(3))


def test_members_are_found_in_a_plain_pickle():
    kind = classes.loads(dumped("Slotted", "dict", "classes.dumps(kind)"))
    assert kind(1).look()


def test_a_value_that_hashes_nothing_early_is_loaded_once():
    pickled = dumped(
        "Frozen", "set", "classes.dumps({dataclasses.make_dataclass('P', 'x', frozen=True)(1)})"
    )
    loads = []
    classes.loaded(lambda: loads.append(pickle.loads(pickled)))
    assert len(loads) == 1
