"""Another version of pandas, or another process, pickles an equal frame with other fields."""

import pickle

import pandas as pd
import pytest

from slackwater import program, wait
from slackwater.former import payloads
from slackwater.serialization import serialize_result

EARLIER_PANDAS = "import pandas\npandas.DataFrame._metadata = ['_dropped_since']\n"


def test_a_dataset_is_made_again_under_a_later_pandas(fleet, monkeypatch):
    def load():
        import pandas

        return pandas.DataFrame({"amount": range(20_000)})

    (fleet.folder / "earlier" / "pandas-1.0.dist-info").mkdir(parents=True)
    (fleet.folder / "earlier" / "earlier_pandas.py").write_text(EARLIER_PANDAS)
    monkeypatch.syspath_prepend(fleet.folder / "earlier")
    present = fleet.environment
    fleet.environment = present | {"PYTHONPATH": str(fleet.folder / "earlier")}
    with fleet.start(workers=1, cap="512MiB", flags=["--preload=earlier_pandas"]) as client:
        wait(table := client.submit(load), timeout=60)
        client.publish_dataset(table, name="table")
        assert len(table.result(60)) == 20_000
    fleet.kill("w0")
    fleet.stop("scheduler")
    fleet.environment = present
    (fleet.folder / "earlier" / "pandas-1.0.dist-info").rmdir()
    client = fleet.start(workers=1, cap="512MiB")
    with pytest.warns(UserWarning, match=r"made with pandas 1\.0"):
        table = client.get_dataset("table")
    assert client.submit(len, table).result(60) == 20_000


def _checksum_as_in_03(dtype):
    program.load(payloads.of_task(pickle.dumps([])))
    try:
        frame = pd.DataFrame({"n": pd.array([0, 1], dtype)}).take([1, 0])
        return serialize_result(frame).checksum()
    finally:
        program.load(pickle.dumps([]))


@pytest.fixture(params=["Int64", "Float32"])
def unread(request, monkeypatch):
    """A dtype that the whole process shares, as it is in a new one."""
    monkeypatch.setattr(pd.array([1], request.param).dtype, "_cache", {}, raising=False)
    return request.param


def test_storing_a_nullable_column_of_03_does_not_change_the_bytes_of_the_next(unread):
    assert _checksum_as_in_03(unread) == _checksum_as_in_03(unread)


def test_only_under_03_a_nullable_column_depends_on_other_work(unread):
    def today():
        return serialize_result(pd.DataFrame({"n": pd.array([0, 1], unread)})).meaning

    first, meant = _checksum_as_in_03(unread), today()
    pd.concat([pd.DataFrame({"n": pd.array([1], unread)})] * 2)
    assert _checksum_as_in_03(unread) != first and today() == meant != 0
