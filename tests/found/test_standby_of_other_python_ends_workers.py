"""A standby that could not serve the cluster's workers must not count as one."""

from tests.found.operating import Schedulers, joins

ANOTHER_PYTHON = "import platform\nplatform.python_version = lambda: '3.99.0'\n"


def test_a_standby_on_another_python_is_refused(fleet):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(ANOTHER_PYTHON)
    schedulers = Schedulers(fleet)
    schedulers.start("a")
    client = fleet.client()
    assert not joins(schedulers.start("b", PYTHONPATH=str(site)), client)
    assert "3.99" in fleet.log("b")
