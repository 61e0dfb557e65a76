"""Instances are watched alike, whether or not they have been asked for their dicts."""

import copy
import gc
import pickle
import random
import sys

import pandas as pd
import pytest

from slackwater.task.live.watch import Watch


class Point:
    def __init__(self, number):
        self.x, self.y, self.tags = number + 0.5, str(number), [number]


class Other:
    def __init__(self, point):
        self.p, self.q, self.r = point.x, point.y, point.tags


def reorder(each):
    x = each.x
    del each.x
    each.x = x


def reuse_address(each):
    each.x = None
    each.x = len(each.tags) + 0.25


READS = [vars, pickle.dumps, copy.copy, dir, lambda each: (each.x, each.y)]
CHANGES = [
    reorder,
    reuse_address,
    lambda each: setattr(each, "new", 1),
    lambda each: delattr(each, "tags"),
    lambda each: each.tags.append(1),
    lambda each: vars(each).update(y="other"),
    lambda each: vars(each).update({1: 2}),
    lambda each: vars(each).clear(),
    lambda each: setattr(each, "__class__", Other),
    lambda each: setattr(each, "__dict__", vars(Other(each))),
]


@pytest.mark.parametrize("seed", range(3 * len(CHANGES)))
def test_no_read_and_every_change_is_seen(seed):
    chance = random.Random(seed)
    points = [Point(number) for number in range(chance.choice([1, 50, 5_000]))]
    for each in chance.sample(points, len(points) // 10):
        vars(each)
    watch = Watch([points, pd.Series(points[::2])] if seed % 3 == 0 else points)
    assert watch.sees_all
    for _ in range(chance.randrange(1, 20)):
        for each in chance.choices(points, k=10):
            chance.choice(READS)(each)
        assert watch.is_intact()
    assert [(p.x, p.y, p.tags) for p in points] == [
        (n + 0.5, str(n), [n]) for n in range(len(points))
    ]
    CHANGES[seed % len(CHANGES)](chance.choice(points))
    assert not watch.is_intact()


def test_a_change_through_a_dict_that_was_kept_is_seen():
    watch = Watch(point := Point(0))
    kept = vars(point)
    if watch.is_intact():  # on 3.11, keeping it counts as a change already
        kept["x"] = 1
        assert not watch.is_intact()
    assert kept is vars(point)


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="other layouts are given dicts")
def test_watching_makes_no_dict():
    watch = Watch(point := Point(0))
    assert watch.is_intact() and dict not in map(type, gc.get_referents(point))
