"""No task runs an upload of a module that its client has since reloaded."""

import importlib
import shutil
import sys
from contextlib import ExitStack
from types import ModuleType

import dask
import pytest

from slackwater import Client
from tests.cluster.rig import Rig

REFUSED = "rates.py has been edited and loaded again.*Upload"


@pytest.fixture(scope="module")
def address():
    with Rig(1) as rig:
        yield rig.client.scheduler.address


@pytest.fixture
def client(address):
    with Client(address) as client:
        yield client
    sys.modules.pop("shop.rates", None), sys.modules.pop("shop", None)
    sys.modules.pop("rates", None)


@pytest.fixture
def edit(tmp_path, monkeypatch):
    def edit(rate):
        for path in (tmp_path / "rates.py", tmp_path / "shop" / "rates.py"):
            path.write_text(f"RATE = {rate}\ndef rate(): return RATE\n")
        importlib.invalidate_caches()

    (tmp_path / "shop").mkdir()
    (tmp_path / "shop" / "__init__.py").touch()
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.syspath_prepend(tmp_path)
    edit(1)
    return edit


@pytest.mark.parametrize("way", ["file", "folder", "zip", "block"])
def test_a_reloaded_module_must_be_sent_again(client, edit, tmp_path, way):
    def send():
        if way == "block":
            blocks.enter_context(client.job_environment(packages=tmp_path / "shop"))
        elif way == "zip":
            client.upload_file(shutil.make_archive(tmp_path / "shop", "zip", tmp_path, "shop"))
        else:
            client.upload_file(tmp_path / ("rates.py" if way == "file" else "shop"))

    rates = importlib.import_module("rates" if way == "file" else "shop.rates")
    with ExitStack() as blocks:
        send()
        importlib.reload(rates)
        edit(22)
        assert (held := client.submit(rates.rate)).result(60) == rates.rate() == 1
        importlib.reload(rates)
        with pytest.raises(RuntimeError, match=REFUSED):
            client.submit(rates.rate)
        send()
        assert (held.result(), client.submit(rates.rate).result(60)) == (1, 22)


def test_no_way_of_running_it_is_left(client, address, edit, tmp_path):
    client.upload_file(tmp_path / "rates.py")
    edit(22)
    rate = importlib.import_module("rates").rate
    with Client(address, set_as_default=False) as other:
        for run in (client.run, client.register_worker_callbacks, other.submit):
            with pytest.raises(RuntimeError, match=REFUSED):
                run(rate)
    with pytest.raises(RuntimeError, match=REFUSED):
        dask.delayed(rate)().compute()


def test_under_autoreload_an_edit_is_a_reload(client, edit, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, name := "IPython.extensions.autoreload", ModuleType(name))
    client.upload_file(tmp_path / "rates.py")
    rates = importlib.import_module("rates")
    assert client.submit(rates.rate).result(60) == 1
    edit(22)
    with pytest.raises(RuntimeError, match=REFUSED):
        client.submit(rates.rate)
    client.upload_file(tmp_path / "rates.py")
    assert client.submit(rates.rate).result(60) == 22
