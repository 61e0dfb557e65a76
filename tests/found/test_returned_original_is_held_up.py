"""A result whose worker is back after a short pause is used, and is not made again."""

import time

import dask

from slackwater import wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

PARTS = 60
PAST_PATIENCE = 35  # seconds; a longer wait only makes the fault more certain


def pause_until(fleet, client, name, condition):
    fleet.freeze(name)
    eventually(condition)
    fleet.thaw(name)
    client.wait_for_workers(2, timeout=60)


def test_inputs_that_had_not_begun_again_are_left_alone(fleet):
    client = fleet.start(2)
    runs, gate = fleet.folder / "runs", fleet.folder / "gate"

    def part(number):
        with runs.open("a") as file:
            file.write(f"{number}\n")
        while not gate.exists():
            time.sleep(0.02)
        time.sleep(0.1)
        return bytes([number]) * 5_000

    gate.touch()
    whole = client.compute(dask.delayed(b"".join)(list(map(dask.delayed(part), range(PARTS)))))
    wait(whole, timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    gate.unlink()
    runs.unlink()
    (holder,) = holders(client, whole)
    pause_until(fleet, client, holder, runs.exists)
    gate.touch()
    assert len(whole.result(60)) == PARTS * 5_000
    assert len(runs.read_text().split()) < PARTS // 2


def test_an_original_outlasts_a_long_second_run_of_an_input(fleet):
    client = fleet.start(2, slots=2)
    source, gate, began = (fleet.folder / name for name in ("source", "gate", "began"))
    slow_gate = fleet.folder / "slow-gate"

    def load():
        began.touch()
        while not gate.exists():
            time.sleep(0.02)
        return source.read_bytes()

    def fit(rows):
        while not slow_gate.exists():
            time.sleep(0.02)
        return rows

    def on(name):
        return {"workers": [name], "allow_other_workers": True}

    source.write_bytes(b"rows" * 2_000)
    gate.touch()
    slow_gate.touch()
    rows = client.submit(load, **on("w1"))
    cleaned = client.submit(bytes.upper, rows, **on("w1"))
    model = client.submit(fit, cleaned, **on("w1"))
    report = client.submit(bytes.__add__, rows, model, **on("w0"))
    wait([cleaned, report], timeout=60)
    rows.release()
    model.release()
    eventually(lambda: sum(map(len, client.has_what().values())) == 2)
    source.write_bytes(b"")
    for path in gate, slow_gate, began:
        path.unlink()
    pause_until(fleet, client, "w0", began.exists)
    gate.touch()
    time.sleep(PAST_PATIENCE)
    slow_gate.touch()
    assert (len(report.result(60)), len(cleaned.result(60))) == (16_000, 8_000)
