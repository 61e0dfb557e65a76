"""A value whose changes have been undone is as it was loaded."""

import collections
import contextlib
import pickle
import random
import weakref

import pytest

from slackwater.task.live.watch import Watch


class Node:
    pass


def random_value(rng, depth=0):
    if depth > 2 or (depth and rng.random() < 0.3):
        return rng.choice([rng.random(), str(rng.random()), rng.randrange(1000), None])
    items = {f"k{at}": random_value(rng, depth + 1) for at in range(rng.randrange(1, 12))}
    vars(node := Node()).update(items)
    others = collections.defaultdict(list, items), collections.Counter(items)
    return rng.choice([node, items, [*items.values()], (*items.values(),), *others])


def change(rng, value):
    """A container somewhere in it."""
    value = vars(value) if isinstance(value, Node) else value
    places = list(value) if isinstance(value, dict) else range(len(value))
    inner = value[at := rng.choice(places)]
    if isinstance(inner, Node | dict | list | tuple) and rng.random() < 0.7:
        return change(rng, inner)
    ways = [lambda: value.__setitem__(at, [1]), lambda: value.pop(at), value.clear]
    if isinstance(value, dict):
        ways += [lambda: dict.update(value, dict.fromkeys(range(rng.randrange(40))))]
        ways += [lambda: value.setdefault(at, value.pop(at)), lambda: value["missing"]]
    else:
        ways += [value.reverse, lambda: value.insert(at, 0.5), lambda: value.extend(range(40))]
    rng.choice(ways)()


def watched(value):
    return Watch(value, undoes=True)


def test_random_changes_leave_the_same_bytes():
    rng, changed = random.Random(2), 0
    for _ in range(100):
        watch = watched(value := random_value(rng))
        watch.undoing.note_references()
        pristine = pickle.dumps(value)
        for _ in range(8):
            for _ in range(rng.randrange(5)):
                with contextlib.suppress(LookupError, AttributeError):
                    change(rng, value)
            changed += pickle.dumps(value) != pristine
            assert watch.is_intact(may_undo=True)
            assert pickle.dumps(value) == pristine
    assert changed > 400


@pytest.mark.parametrize("keep", [lambda value: value, vars, weakref.ref])
def test_what_a_task_has_kept_is_left_as_it_made_it(keep):
    watch = watched(model := Node())
    watch.undoing.note_references()
    model.is_prepared, cached = True, keep(model)
    assert not watch.is_intact(may_undo=True)
    assert model.is_prepared and cached


def test_a_key_whose_hash_may_have_changed_is_not_put_back():
    watch = watched(table := {Node(): 1})
    watch.undoing.note_references()
    table.clear()
    assert not watch.is_intact(may_undo=True) and watch.outlasts_loads
