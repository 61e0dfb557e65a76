"""A frozenset stays a key of a dict that its members' class, which goes by value, refers to."""

import enum
import itertools

import pytest


@pytest.mark.parametrize("is_the_key_itself", [False, True])
def test_a_method_finds_the_key_that_its_task_was_given(fleet, is_the_key_itself):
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
