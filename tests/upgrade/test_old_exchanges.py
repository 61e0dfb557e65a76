"""What 0.2 exchanged is judged by its checksums, though blocks are now laid out otherwise."""

import contextlib
import sqlite3
import tarfile
from pathlib import Path

import pandas as pd
import pytest

from slackwater import ResultDiverged
from tests.upgrade import old_exchanges


def without_results(fleet, version=2):
    with tarfile.open(Path(__file__).with_name("exchanges-2.tar.xz")) as files:
        files.extractall(fleet.folder, filter="data")
    with contextlib.closing(sqlite3.connect(fleet.state / "journal.sqlite")) as database:
        database.execute(f"PRAGMA user_version = {version}")  # 0.3 and 0.4 left old rows alone
    client = fleet.start(1, "--recovery-wait=0.1", cap="512MiB")
    client.ask("give_up", workers=["0"])
    return client


def test_after_a_release_between_a_shuffled_frame_is_refused(fleet):
    """Nothing says which release made its blocks."""
    client = without_results(fleet, 4)
    for name in ("staged", "drawn"):
        with pytest.raises(ResultDiverged, match="Compute the whole job again"):
            client.compute(client.get_dataset(name)).result(120)
    rechunked = client.compute(client.get_dataset("rechunked")).result(120)
    assert rechunked.ravel().tolist() == list(range(3600))


def test_it_is_made_again_the_same_or_else_refused(fleet):
    client = without_results(fleet)

    def read(name):
        return client.compute(client.get_dataset(name)).result(120)

    for name, count in {"staged": 9, "evened": 2}.items():
        expected = pd.concat(map(old_exchanges.part, range(count)))
        pd.testing.assert_frame_equal(read(name).sort_values("v"), expected, check_dtype=False)
    assert read("rechunked").ravel().tolist() == list(range(3600))
    groups = {digit: sorted(members) for digit, members in read("grouped")}
    assert groups == {digit: list(range(digit, 100, 10)) for digit in range(10)}
    with pytest.raises(ResultDiverged):
        read("drawn")

    today = old_exchanges.rows(old_exchanges.part, 3).shuffle("k").v.sum()
    assert client.compute(today).result(120) == sum(range(300))
