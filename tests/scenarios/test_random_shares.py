"""Random users on simulated workers, against a plain model of their shares.

`python -m tests.scenarios.test_random_shares FIRST LAST` tries more seeds.
"""

import sys
from collections import Counter
from dataclasses import replace
from math import inf
from random import Random

import pytest

from benchmarks.placement import GPU
from benchmarks.shares import Contest, User, running

DROPS_A_SLOT = 200
LOOK_SECONDS = 0.037


def drawn(seed):
    draw = Random(seed)
    shapes = (1, 4), (2, 1), (3, 2), (4, 1), (8, 1), (2, 6), (6, 4), (20, 1), (5, 8)
    workers, slots = draw.choice(shapes)
    total, gpus, users = workers * slots, draw.randint(1, min(workers, 4)), []
    for _ in range(draw.choice([2, 2, 3, 3, 4, 7, 12])):
        most = draw.choice([0] * 4 + [draw.randint(1, total)])
        least = min(draw.choice([0] * 7 + [draw.randint(1, total // 2)]), most or inf)
        seconds = draw.choice([0.04] * (total <= 8) + [0.25, 1, 1, 3])
        weight, options = draw.choice([1, 1, 1, 2, 5, 40]), draw.choice([None] * 4 + [GPU])
        user = User(0, seconds, weight, least, most, options, draw.uniform(0, 2))
        parts, chains = draw.choice([0, 0, 0, 6]), draw.choice([0, 0, 0, 1, 3])
        users.append(replace(user, parts=parts, chains=chains))
    return Contest(users, workers, slots, gpus, settle=12, span=30)


def poured(contest):
    """Each user's due, found by giving out slots a drop at a time."""
    users, had = contest.users, [0] * len(contest.users)
    total = contest.workers * contest.slots * DROPS_A_SLOT
    leasts = [user.min_slots * DROPS_A_SLOT for user in users]
    mosts = [min(user.max_slots or inf, user.chains or inf) * DROPS_A_SLOT for user in users]
    for _ in range(total):
        on_gpus = sum(had[at] for at, user in enumerate(users) if user.options)
        any_gpu = on_gpus < contest.gpus * DROPS_A_SLOT
        able = [
            i for i, it in enumerate(users) if had[i] < mosts[i] and (any_gpu or not it.options)
        ]
        if first := [at for at in able if had[at] < leasts[at]]:
            had[min(first, key=lambda at: had[at] / leasts[at])] += 1
        elif able and sum(map(max, had, leasts)) < total:
            had[min(able, key=lambda at: had[at] / users[at].weight)] += 1
    return [drops / DROPS_A_SLOT for drops in had]


def faults_of(seed):
    contest = drawn(seed)
    dues, slots = poured(contest), contest.workers * contest.slots
    busy = [replace(it, due=min(0.6 * slots, dues[at] + 1)) for at, it in enumerate(contest.users)]
    world, looks = replace(contest, users=busy).start(seed), list[Counter[int]]()
    for _ in range(round((contest.settle + contest.span) / LOOK_SECONDS)):
        world.run_for(LOOK_SECONDS)
        looks.append(running(world))
    settled = looks[round(contest.settle / LOOK_SECONDS) :]
    for at, (user, due) in enumerate(zip(contest.users, dues, strict=True)):
        if max(look[at] for look in looks) > (user.max_slots or inf):
            yield f"{user} passed its most"
        # One that came first may have had its part early, and a turn may be two tasks late.
        had = max(sum(look[at] for look in some) / len(some) for some in (looks, settled))
        if had < 0.6 * due - 2 * user.seconds / contest.span * (due < 1) - 0.02:
            yield f"{user} had {had:.2f} of {due:.2f} slots"
    if (used := sum(map(Counter.total, settled)) / len(settled)) < 0.85 * sum(dues):
        yield f"only {used:.1f} of {sum(dues):.1f} slots were used"


@pytest.mark.parametrize("seed", [6, 15, 38, 52, 62, 90, 97, 115, 137, 222, 239, 403])
def test_nobody_starves_or_passes_a_most_and_no_slot_idles(seed):
    assert not list(faults_of(seed))


def test_short_chains_leave_turns_to_the_others_in_their_party():
    """The user with a most is still short of its due: see journal/fair-slots.md."""
    assert all("max_slots=6" in fault and "passed" not in fault for fault in faults_of(230))


if __name__ == "__main__":
    for each in range(*map(int, sys.argv[1:])):
        for fault in faults_of(each):
            print(each, fault, flush=True)
