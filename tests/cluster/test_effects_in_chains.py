"""A call with an effect is followed by one that makes a large result, and that result is lost."""

import os

import dask
import pytest

from slackwater import wait


@pytest.mark.parametrize("kind", ["returns nothing", "once", "unmarked"])
def test_the_effect_is_not_repeated(fleet, kind):
    log = fleet.folder / "rows"

    def add():
        with log.open("a") as file:
            return file.write("row\n")

    def add_quietly():
        add()

    with dask.annotate(once=kind == "once"):
        added = dask.delayed(add_quietly if kind == "returns nothing" else add)()
    client = fleet.start(1)
    report = client.compute(dask.delayed(lambda _: bytes(20 << 20))(added))
    wait(report)
    fleet.kill("w0")
    fleet.worker("w1", machine=1)
    assert client.submit(len, report).result(120) == 20 << 20
    assert log.read_text() == "row\n"


def test_a_chain_goes_on_from_its_last_small_step_after_a_restart(fleet):
    log = fleet.folder / "rows"

    def add(rows):
        with log.open("a") as file:
            file.write("row\n")
        return {"rows": len(rows), "id": os.urandom(4).hex()}

    def pad(receipt):
        return repr(receipt).ljust(1 << 20)

    client = fleet.start(1)
    rows = dask.delayed(bytes)(1 << 20)
    report = client.compute(dask.delayed(pad)(dask.delayed(add)(rows)))
    first = report.result(60)
    fleet.kill("w0")
    fleet.restart("scheduler")
    fleet.worker("w0")
    assert client.submit(str.strip, report).result(120) == first.strip()
    assert log.read_text() == "row\n"


def test_a_step_whose_file_is_gone_runs_again(fleet):
    target = fleet.folder / "download"

    def download():
        target.write_bytes(bytes(1 << 20))
        return str(target)

    def load(path):
        with open(path, "rb") as file:
            os.remove(path)
            return file.read()

    client = fleet.start(1)
    wait(data := client.compute(dask.delayed(load)(dask.delayed(download)())))
    fleet.restart("w0")
    assert client.submit(len, data).result(120) == 1 << 20
