"""Random graphs that `write_tiles` leaves half done, and the answers that they must give."""

import hashlib
import os
from random import Random

SEEDS = range(10)
TASKS, OUTPUTS = 120, 12


def plan(seed):
    """Each task's inputs, its kind, its size, and whether it waits for a later version."""
    random, tasks = Random(seed), []
    for at in range(TASKS):
        near = range(max(at - random.choice([2, 5, 40]), 0), at)
        inputs = random.sample(near, min(len(near), random.choice([0, 0, 0, 1, 1, 2, 3])))
        kind = random.choices(["seeded", "unseeded", "raises"], [90, 9, 1])[0]
        size = random.choices([0, 3_000, 40_000, 1_500_000, 30_000_000], [60, 25, 12, 3, 0.2])[0]
        waits = seed % 2 == 1 and at > TASKS // 2 and random.random() < 0.05
        tasks.append((inputs, kind, size, waits))
    for at in range(2 * OUTPUTS):  # one that is read at once, and then one that waits
        inputs = tasks[-1][0] if at % 4 == 1 else random.sample(range(TASKS), random.randint(2, 12))
        tasks.append((inputs, "seeded", 0, at % 2 == 1))
    return tasks


def graph(seed, later):
    """`later` is a future that does not finish."""
    made = {
        ("web", seed, at): (run, seed, at, kind, size, [("web", seed, n) for n in inputs])
        + (later,) * waits
        for at, (inputs, kind, size, waits) in enumerate(plan(seed))
    }
    return made, list(made)[TASKS:]


def run(seed, at, kind, size, inputs, _=None):
    with open(os.environ["RUNS"], "a") as log:
        log.write(f"{seed} {at}\n")
    return value(at, kind, size, inputs, os.urandom(8))


def value(at, kind, size, inputs, drawn):
    """A digest, every random draw that went into it, and filling."""
    if kind == "raises":
        raise ZeroDivisionError(at)
    draws = {at: drawn} if kind == "unseeded" else {}
    digest = hashlib.md5(repr((at, draws)).encode())
    for own, others, filling in inputs:
        digest.update(own + filling)
        draws |= others
    return digest.digest(), draws, digest.digest() * (size // 16)


def outputs(seed, draws):
    """One by one in this process, with these draws. None for one that fails."""
    values = []
    for at, (inputs, kind, size, _) in enumerate(plan(seed)):
        taken = [values[each] for each in inputs]
        fails = kind == "raises" or None in taken
        values.append(None if fails else value(at, kind, size, taken, draws.get(at, b"")))
    return values[TASKS:]
