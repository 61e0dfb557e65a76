"""What no user has seen is redone from a new generation, though its original is just back."""

import os
import time

from slackwater import wait
from tests.cluster.fleet import given_up, holders
from tests.deploy.processes import eventually


def test_an_original_that_waits_for_a_second_run_is_redone_with_its_input(fleet):
    client = fleet.start(3)
    runs, gate, draws = (fleet.folder / name for name in ["runs", "gate", "draws"])

    def draw():
        with draws.open("a") as file:
            file.write("x")
        return os.urandom(1_000_000)

    def shorten(value):
        with runs.open("a") as file:
            file.write("x")
        while runs.read_text() == "xx" and not gate.exists():
            time.sleep(0.02)
        return value[:150_000]

    at_first = {"workers": ["w2"], "allow_other_workers": True}
    drawn = client.submit(draw, **at_first)
    part = client.submit(lambda value: value[:200_000], drawn, **at_first)
    wait(short := client.submit(shorten, part, workers=["w0", "w1"]))
    (holder,) = holders(client, short)
    fleet.freeze(holder)
    eventually(lambda: runs.read_text() == "xx")
    fleet.thaw(holder)
    client.wait_for_workers(3, timeout=60)
    eventually(lambda: holder in holders(client, short))
    fleet.kill("w2")
    given_up(client, "w2")
    eventually(lambda: draws.read_text() != "x")
    time.sleep(2)  # a longer wait only makes the fault more certain
    gate.touch()
    assert client.submit(bytes.startswith, drawn, short).result(60)
