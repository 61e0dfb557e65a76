"""A value comes back from records as it does from pickle."""

import collections
import dataclasses
import enum
import gc
import random
import sys
import tracemalloc
import weakref

import numpy as np
import pytest

from slackwater.serialization import deserialize, meaning_of, records, serialize
from slackwater.system.collector import collector_paused
from tests.serialization.test_shortcuts import Box, Pair, Slotted, Tagged, any_value

MUTABLE = list, dict, set, bytearray, collections.deque, Box, Slotted, np.ndarray


class Colour(enum.Enum):
    RED = 1


class Guarded:
    def __init__(self, size):
        vars(self).update({"size": size, 7: "no name"})

    size = property(lambda self: vars(self)["size"])


@dataclasses.dataclass(frozen=True)
class Frozen:
    item: int


class Doubled(Pair):
    __slots__ = ()

    def __new__(cls, left, right):
        return super().__new__(cls, 2 * left, right)


def copy_of(value):
    return deserialize(memoryview(serialize(value).tobytes()), copy=True)


def graph(seed):
    """With parts that are shared, also with what is left to pickle, and with loops."""
    rng, made = random.Random(seed), []
    items = [any_value(rng, made) for _ in range(30)]
    thinned = set(rng.sample(range(500), 40)) | {"a", 1.5}
    thinned -= set(rng.sample(range(500), 200))
    items += [thinned, thinned.pop(), frozenset(thinned), thinned, set(), Colour.RED, Guarded(1)]
    items += [{Frozen(1): 2}, Doubled(1, 2), collections.Counter("abb"), "x" * 70_000]
    items += [collections.defaultdict(list, a=rng.choice(made)), -(2**63), 2**63, 2**63 - 1]
    items += [rng.getrandbits(rng.randrange(1, 64)) * rng.choice([1, -1]) for _ in range(9)]
    for each in rng.sample(made, 3) if seed % 2 else ():
        if type(each) in (list, Tagged):
            each.append(rng.choice([items, *made]))
    rng.shuffle(items)
    return items


def described(value, numbers):
    """All that can be seen of it, with which of its mutable parts are one object."""
    if isinstance(value, MUTABLE):
        if id(value) in numbers:
            return numbers[id(value)]
        numbers[id(value)] = len(numbers)
    if isinstance(value, dict):
        parts = [getattr(value, "default_factory", None), *value.items()]
    elif isinstance(value, list | tuple | collections.deque) or type(value) is set:
        parts = value
    elif isinstance(value, Box | Slotted):
        parts = [value.item]
    else:
        return type(value), repr(vars(value) if type(value) is Guarded else value)
    return type(value), [described(each, numbers) for each in parts]


def test_random_graphs_come_back_as_from_pickle(monkeypatch):
    written = 0
    for seed in range(400):
        value, copies = graph(seed), []
        for least in (sys.maxsize, 0):
            monkeypatch.setattr(records, "LEAST_OBJECTS", least)
            copies.append(copy_of(value))
        written += records.write(value) is not None
        assert described(copies[0], {}) == described(copies[1], {}), seed
        assert meaning_of(copies[0], 0) == meaning_of(copies[1], 0) != 0, seed
    assert written > 300


def test_other_references_to_its_parts_change_neither_bytes_nor_meaning(monkeypatch):
    monkeypatch.setattr(records, "LEAST_OBJECTS", 0)
    for seed in range(50):
        held = level = [value := graph(seed)]
        before = serialize(value).tobytes(), meaning_of(value, 0)
        for _ in range(5):
            level = gc.get_referents(*(each for each in level if not callable(each)))
            held = held + level
        assert (serialize(value).tobytes(), meaning_of(value, 0)) == before


def test_what_its_class_refers_to_stays_one_object():
    class Job:
        DONE = "all done"

    Job.everyone = weakref.WeakSet()
    jobs = [Job() for _ in range(1000)]
    jobs[1].state = Job.DONE
    Job.everyone.add(jobs[2])
    *copies, state, everyone = copy_of(
        [*(jobs.pop(0) for _ in range(1000)), Slotted(Job.DONE), Job.everyone]
    )
    assert copies[1].state is state.item and list(everyone) == [copies[2]]


@pytest.mark.parametrize("order", [1, -1])
def test_what_an_instance_shares_through_its_dict_stays_one_object(order):
    boxes = [Box([]) for _ in range(1000)]
    boxes, rows = copy_of([boxes, list(map(vars, boxes))][::order])[::order]
    assert boxes[0].item is rows[0]["item"]


@dataclasses.dataclass(frozen=True)
class Player:
    name: str
    team: Box = dataclasses.field(compare=False)


def test_a_loop_is_entered_where_pickle_would_enter_it():
    team = Box(None)
    team.item = frozenset(Player(name, team) for name in "abc")
    team, _ = copy_of([team, [[n] for n in range(1000)]])
    assert all(Player(name, None) in team.item for name in "abc")
    assert all(each.team is team for each in team.item)
    team.item = team
    team, *_ = copy_of([team, Slotted(vars(team)), [[n] for n in range(1000)]])
    assert team.item is team


def test_a_class_that_has_gained_a_setstate_is_given_the_state(monkeypatch):
    data = serialize([Box(n) for n in range(1000)]).tobytes()
    upgrade = lambda self, state: vars(self).update(state, extra=1)  # noqa: E731
    monkeypatch.setattr(Box, "__setstate__", upgrade, raising=False)
    assert vars(deserialize(memoryview(data))[5]) == {"item": 5, "extra": 1}
    monkeypatch.setattr(sys.modules[Box.__module__], "Box", len)
    with pytest.raises(TypeError, match="class is now"):
        deserialize(memoryview(data))


def test_a_deep_value_is_left_to_pickle():
    deep = list(range(2000))
    for _ in range(250):
        deep = [deep]
    assert records.write(deep) is None and copy_of(deep) == deep


def test_nothing_is_leaked(monkeypatch):
    monkeypatch.setattr(records, "LEAST_OBJECTS", 0)
    with collector_paused():
        reference = weakref.ref(value := Box([Slotted(1)]))
        copied = weakref.ref(copy_of([value, value])[0])
        del value
        assert reference() is copied() is None
    tracemalloc.start()
    try:
        sizes = []
        for _ in range(3):
            for seed in range(30):
                meaning_of(copy_of(graph(seed)), 0)
            gc.collect()
            sys._clear_type_cache()
            sizes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert sizes[2] - sizes[1] < 10_000
