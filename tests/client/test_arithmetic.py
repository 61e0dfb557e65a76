"""pandas uses numexpr in a task if, and only if, it would in the task's client."""

from types import ModuleType

import pandas as pd
import pytest

from slackwater.system import arithmetic


@pytest.mark.parametrize("installed", [False, True])
def test_tasks_follow_their_client_whatever_their_process_has_run(fleet, monkeypatch, installed):
    def option():
        import pandas

        return pandas.get_option("compute.use_numexpr")

    monkeypatch.setattr(arithmetic, "_is_installed", lambda: installed)
    client = fleet.start(workers=1, cap="512MiB")
    for wanted in (False, True, False):
        with pd.option_context("compute.use_numexpr", wanted):
            assert client.submit(option, pure=False).result(60) == (wanted and installed)
            client.submit(lambda: __import__("dask.dataframe") and None, pure=False).result(60)
            assert client.get({"a": (option,)}, "a") == (wanted and installed)


def test_a_module_that_does_not_fit_is_not_remembered(monkeypatch):
    monkeypatch.setattr(arithmetic, "_pandas", pd)
    with pytest.raises(AttributeError):
        arithmetic._apply(ModuleType("pandas"))
    assert arithmetic._pandas is pd
