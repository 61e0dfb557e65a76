"""A client's settings, after another has come for its unpicklable result."""

import threading

import pandas as pd

from slackwater import Client
from tests.cluster.rig import MIB, Rig


def test_a_client_keeps_its_option_after_anothers_visit():
    def look(*_):
        return pd.get_option("display.precision")

    def meddle(_):
        pd.set_option("display.precision", 2)

    with (
        Rig(1, cap=1024 * MIB) as rig,
        Client(rig.client.scheduler.address, set_as_default=False) as other,
    ):
        kept = rig.client.submit(lambda: pd.set_option("display.precision", 1) or threading.Lock())
        rig.client.publish_dataset(kept=kept)
        visited = other.get_dataset("kept")
        assert other.submit(look, visited, pure=False).result() == look()
        assert rig.client.submit(look, pure=False).result() == 1
        assert other.submit(look, pure=False).result() == look()
        other.submit(meddle, visited).result()
        assert rig.client.submit(look, pure=False).result() == 1
        assert other.submit(look, visited, pure=False).result() == 2
        assert rig.client.submit(look, pure=False).result() == 1
