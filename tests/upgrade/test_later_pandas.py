"""Another version of pandas pickles an equal frame with other private fields."""

import pytest

from slackwater import wait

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
