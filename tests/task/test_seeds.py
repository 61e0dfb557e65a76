"""In a new interpreter, because seeding must be noted from before numpy is imported."""

import json
import subprocess
import sys

UNSEEDED = [
    "np.random.default_rng().random",
    "np.random.default_rng().spawn(1)[0].random",
    "np.random.Generator(np.random.Philox()).random",
    "np.random.Generator(np.random.SFC64()).random",
    "(used := np.random.Generator(np.random.MT19937()), used.random(100_000))[0].random",
    "np.random.RandomState().standard_normal",
    "lambda seeds=np.random.SeedSequence(): np.random.default_rng(seeds.spawn(1)[0]).random()",
    "random.Random().random",
    "type('Dice', (random.Random,), {})().random",
    "np.random.random",
    "random.random",
]
SEEDED = [
    "np.random.default_rng(7).random",
    "np.random.default_rng(2**127 + 12345).random",
    "np.random.Generator(np.random.PCG64(7).jumped()).random",
    "np.random.Generator(np.random.Philox(7).jumped()).random",
    "np.random.RandomState(7).standard_normal",
    "(late := np.random.RandomState(), late.seed(7))[0].random",
    "(late := random.Random(), late.seed(7))[0].random",
    *(
        f"(bits := {kind}(), setattr(bits, 'state', {kind}(7).state))[0].random_raw"
        for kind in ("np.random.MT19937", "np.random.SFC64", "np.random.PCG64", "np.random.Philox")
    ),
    "random.Random(7).random",
    "copy.deepcopy(random.Random(7)).random",
    "copy.deepcopy(np.random.RandomState(7)).random",
    "copy.deepcopy(np.random.default_rng(7)).random",
]
SCRIPT = """
import copy, gc, json, os, sys
from slackwater.task.process.seeds import Seeds
seeds = Seeds()
import random, numpy as np

draws = [eval(source) for source in sys.argv[1:]]
[draw() for draw in draws], [np.random.SeedSequence() and None for _ in range(3000)]
gc.freeze()
show = lambda: print(json.dumps([draw() for draw in draws]), flush=True)

def fork(then):
    seeds.after_tasks()
    for _ in range(2):
        if not os.fork():
            seeds.after_fork(True)
            os._exit(then() or 0)
        os.wait()

fork(show), fork(lambda: fork(show)), show()
"""


def test_forks_differ_in_every_unseeded_generator_and_in_no_seeded_one():
    sources = UNSEEDED + SEEDED
    lines = subprocess.check_output([sys.executable, "-c", SCRIPT, *sources]).splitlines()
    distinct = [len(set(column)) for column in zip(*map(json.loads, lines), strict=True)]
    expected = dict.fromkeys(UNSEEDED, 7) | dict.fromkeys(SEEDED, 1)
    assert dict(zip(sources, distinct, strict=True)) == expected
