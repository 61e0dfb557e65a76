"""A client's settings, after another has come for its unpicklable result."""

import sys
import threading
from importlib import import_module

import pandas as pd
import pytest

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


LOSES_IT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/visited-module-loses-its-setting.md"
)


@pytest.mark.parametrize("takes_it", [False, pytest.param(True, marks=LOSES_IT)])
def test_a_module_has_its_setting_after_a_visitor_imported_it(tmp_path, takes_it):
    def look(*_):
        sys.path.append(str(tmp_path))
        return import_module("money").decimal.getcontext().prec

    (tmp_path / "money.py").write_text("import decimal\ndecimal.getcontext().prec = 4")
    with (
        Rig(1, cap=1024 * MIB) as rig,
        Client(rig.client.scheduler.address, set_as_default=False) as other,
    ):
        kept = rig.client.submit(lambda: pd.set_option("display.precision", 1) or threading.Lock())
        rig.client.publish_dataset(kept=kept)
        assert other.submit(look, other.get_dataset("kept")).result() == 4
        assert rig.client.submit(look, kept if takes_it else None).result() == 4
