"""A call with an effect is followed by one that makes a large result, and that result is lost."""

import dask
import pytest

from slackwater import wait

FUSED = pytest.mark.xfail(strict=True, reason="the two calls are one task", raises=AssertionError)


@pytest.mark.parametrize("kind", ["returns nothing", "once", pytest.param("unmarked", marks=FUSED)])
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
