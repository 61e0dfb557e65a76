"""A client's settings, after another has come for its unpicklable result."""

import sys
import threading
from importlib import import_module

import pandas as pd
import pytest

from slackwater import Client, wait
from tests.cluster.rig import MIB, Rig

REFUSED = "another client's task has changed a setting"


def precision(*_):
    return pd.get_option("display.precision")


def meddle(*_):
    pd.set_option("display.precision", 1)
    return threading.Lock()


@pytest.fixture
def clients():
    with (
        Rig(1, cap=1024 * MIB) as rig,
        Client(rig.client.scheduler.address, set_as_default=False) as other,
    ):
        yield rig.client, other


def test_a_client_keeps_its_option_after_anothers_visit(clients):
    owner, other = clients
    owner.publish_dataset(kept=(kept := owner.submit(meddle)))
    assert REFUSED in str(other.submit(precision, other.get_dataset("kept")).exception())
    assert owner.gather([owner.submit(precision), owner.submit(precision, kept)]) == [1, 1]
    assert other.submit(precision).result() == precision()


def test_a_setting_stays_away_from_a_result_that_its_task_does_not_take(clients):
    owner, other = clients
    wait(kept := owner.submit(threading.Lock))
    wait(other.submit(meddle))
    assert owner.submit(precision, kept).result() == precision()


def test_no_task_gets_a_module_without_the_setting_that_it_made(clients, tmp_path):
    def look(*_):
        sys.path.append(str(tmp_path))
        return import_module("money").decimal.getcontext().prec

    (tmp_path / "money.py").write_text("import decimal\ndecimal.getcontext().prec = 4")
    owner, other = clients
    owner.publish_dataset(kept=(kept := owner.submit(threading.Lock)))
    assert other.submit(look, other.get_dataset("kept")).result() == 4
    assert REFUSED in str(owner.submit(look, kept).exception())
    assert owner.submit(look).result() == 4
