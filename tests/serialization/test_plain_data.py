"""The native hash of plain data tells apart what the walk in Python does, and no copies."""

import pickle
import random
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import dataclass
from functools import cached_property

import pytest

from slackwater.serialization import contents, plain_data

Pair = namedtuple("Pair", "left right")
SCALARS = [None, False, 0, 0.0, -0.0, 1, True, -1, -2, "", "a", b"a", "é", "a" * 600]


@dataclass
class Box:
    held: object


class Lazy:
    total = cached_property(id)


def made(rng, depth=2):
    if not depth or rng.random() < 0.2:
        return rng.choice(SCALARS)
    items = [made(rng, depth - 1) for _ in range(rng.randrange(3))]
    table = dict(zip(rng.sample("ab", 2), items, strict=False))
    tables = [table, OrderedDict(table), defaultdict(list, table), Counter(table)]
    others = [Box(items), Pair(items, 0), set(table), frozenset(range(len(items)))]
    return rng.choice([items, tuple(items), deque(items), *tables, *others])


@pytest.mark.parametrize("seed", range(3))
def test_it_agrees_with_the_walk(seed, monkeypatch):
    values = [[made(rng)] for rng in [random.Random(seed)] for _ in range(2000)]
    native = [plain_data.digest(each) for each in values]
    assert native == [plain_data.digest(pickle.loads(pickle.dumps(each))) for each in values]
    monkeypatch.setattr(plain_data, "digest", lambda _: None)
    walked = [contents.digest(each) for each in values]
    assert None not in native
    assert len(set(native)) == len(set(walked)) == len(set(zip(native, walked, strict=True)))


def test_an_edit_within_a_cycle_shows():
    (box := Box([1])).held.append(box)
    before = plain_data.digest(box)
    assert before == plain_data.digest(pickle.loads(pickle.dumps(box)))
    box.held[0] = 2
    assert plain_data.digest(box) not in (before, None)


@pytest.mark.parametrize("odd", [Lazy(), Box, len, made, {1, "a"}, 1 << 64, bytearray(1), pytest])
def test_anything_else_is_left_to_the_walk(odd):
    assert plain_data.digest({"a": [1, odd]}) is None
