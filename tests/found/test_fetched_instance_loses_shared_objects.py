"""A script's class keeps some of its own parts, and takes copies of others, when a result loads."""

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
