"""A client's settings, after another has come for its unpicklable result."""

import threading

import pandas as pd
import pytest

from slackwater import Client
from tests.cluster.rig import MIB, Rig


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/visit-costs-a-client-its-settings.md"
)
def test_a_client_keeps_its_option_after_anothers_visit():
    def look(*_):
        return pd.get_option("display.precision")

    with (
        Rig(1, cap=1024 * MIB) as rig,
        Client(rig.client.scheduler.address, set_as_default=False) as other,
    ):
        kept = rig.client.submit(lambda: pd.set_option("display.precision", 1) or threading.Lock())
        rig.client.publish_dataset(kept=kept)
        other.submit(look, other.get_dataset("kept")).result()
        assert rig.client.submit(look).result() == 1
