"""Sets and scripts' objects come back as they were stored."""

import dataclasses
import enum
import itertools
import operator

import pytest

from tests.serialization.test_script_classes import run

REGISTRY = """
class Unit:
    known = {}
    def __init__(self, name): Unit.known[name] = self
class Length:
    def __init__(self): self.unit = Unit.known["m"]
Unit("m")
future = client.submit(Length)
if CHANGES:
    Unit("s")
assert future.result().unit == Unit.known["m"]
"""

GLOBAL = """
SEEN, CALLS = set(), []
class Adder:
    __task_local__ = True
    def __call__(self, name): CALLS.append(name), SEEN.add(name)
class Reader:
    def __call__(self, name): return name in SEEN
def make():
    if CHANGES:
        CALLS.append("made")
    return Adder(), Reader()
add, has = client.submit(make).result()
add("a")
assert has("a")
"""


@pytest.mark.parametrize("changes", [False, True])
def test_an_instance_is_in_its_registry(cluster, changes):
    run(cluster, f"CHANGES = {changes}{REGISTRY}")


@pytest.mark.parametrize("changes", [False, True])
def test_two_classes_share_a_global(cluster, changes):
    run(cluster, f"CHANGES = {changes}{GLOBAL}")


@pytest.mark.parametrize("is_the_key_itself", [False, True])
def test_a_method_finds_the_key_that_its_task_was_given(fleet, is_the_key_itself):
    """A frozenset stays a key of a dict that its members' class, which goes by value, refers
    to."""
    scores = {}

    class Card(enum.IntEnum):
        A, B, C, D, E, F = 1, 9, 17, 7, 15, 23  # which collide, so a set's table is stored

        def score_with(self, *others):
            return scores.get(frozenset({self, *others}), 0)

    def score(hand):
        first, *others = hand
        return first.score_with(*others)

    scores.update({frozenset(hand): sum(hand) for hand in itertools.combinations(Card, 3)})
    hands = [hand if is_the_key_itself else frozenset(iter(hand)) for hand in scores]
    client = fleet.start(1)
    answers = [future.result(60) for future in client.map(score, hands)]
    assert answers == list(scores.values())


@pytest.mark.parametrize("count", [1000, 3_000_000])
def test_a_set_of_under_half_the_cap_is_stored(fleet, count):
    """Storing a set does not take several times its room."""
    client = fleet.start(1, cap="512MiB")
    members = client.submit(lambda: set(range(count)))
    assert client.submit(len, members).result(120) == count


SIZE = 600 << 20


@pytest.mark.parametrize("sets_its_state", [False, True])
@pytest.mark.parametrize("is_global", [False, True])
def test_a_large_global_that_fits_once_is_loaded(fleet, sets_its_state, is_global):
    """A value that is loaded again, for its class's sake, does not need twice its room."""

    class Text:
        """Is small until it is loaded, which keeps the test quick."""

        def __reduce__(self):
            return operator.mul, (b"x", SIZE)

    class Index:
        @staticmethod
        def size():
            return len(index.text)

    if sets_its_state:
        Index.__setstate__ = lambda self, state: vars(self).update(state)
    index = Index()
    index.text = Text()
    if is_global:
        Index.size = eval("lambda: len(index.text)", {"__name__": "__main__", "index": index})
    assert fleet.start(1, cap="1GiB").submit(lambda: Index.size()).result(60) == SIZE


@pytest.mark.parametrize("hides_errors", [False, True])
def test_a_second_load_may_call_any_method(client, hides_errors):
    script = """
import contextlib
SIZES = [3]
class Box:
    def __setstate__(self, state):
        with contextlib.suppress(*[Exception] * HIDES_ERRORS):
            self.size = getattr(self, "measure")()
    def measure(self): return SIZES[0]
    def first(self): return BOX
(BOX := Box()).size = 0
look = lambda: Box().first().size
"""
    exec(script, names := {"__name__": "__main__", "HIDES_ERRORS": hides_errors})
    assert client.submit(names["look"]).result(60) == 3


@pytest.mark.parametrize("is_named", [False, True])
def test_a_set_that_its_members_method_names_arrives_whole(fleet, is_named):
    """A set keeps its members when their class, which goes by value, refers to the set."""
    walls = set()
    named = walls if is_named else set()

    @dataclasses.dataclass(frozen=True)
    class Cell:
        x: int
        y: int

        def is_wall(self):
            return self in named

    walls.update(Cell(x, y) for x in range(9) for y in range(9))
    walls.remove(Cell(1, 1))
    assert fleet.start(1).submit(len, walls).result(60) == 80


def test_a_returned_exception_is_not_made_again(cluster):
    script = """
class Bad(ValueError):
    def __init__(self, row): super().__init__(f"bad row {row}")
class Worse(OSError):
    def __init__(self, row, *, why):
        super().__init__(2, why, f"{row}.csv")
        self.row = row
def make(): return Bad(1), Worse(2, why="gone")
def look(errors): return [(type(each), str(each), each.args, vars(each)) for each in errors]
errors = client.submit(make)
assert look(errors.result()) == client.submit(look, errors).result() == look(make())
"""
    run(cluster, script)
