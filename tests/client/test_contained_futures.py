"""Futures inside an argument or a result last as long as what they are in."""

import gc
from types import SimpleNamespace

import dask.array as da
import pytest

from slackwater import Event, fire_and_forget, get_client, wait
from tests.cluster.fleet import holders
from tests.deploy.processes import eventually

ON_W0 = {"workers": ["w0"], "allow_other_workers": True}


def test_a_fired_task_keeps_a_persisted_argument_after_its_client_has_left(fleet, tmp_path):
    other = fleet.start(workers=2, cap="600MiB")
    client, path = fleet.client(), tmp_path / "total"
    array = client.persist(da.ones(1_000, chunks=250))
    gate = client.submit(lambda: Event("go").wait())
    fire_and_forget(
        client.submit(lambda x, _: path.write_text(str(x.sum().compute())), array, gate)
    )
    client.close()
    Event("go", client=other).set()
    assert eventually(lambda: path.exists() and path.read_text()) == "1000.0"


@pytest.mark.parametrize("restart", [False, True])
def test_a_result_is_made_again_from_a_future_that_was_inside_its_argument(fleet, restart):
    client = fleet.start(2, "--policies=none", cap="400MiB")
    box = SimpleNamespace(size=client.submit(abs, -50_000))
    made = client.submit(lambda box: bytes(box.size.result()), box, **ON_W0)
    last = client.submit(bytes.upper, made, **ON_W0)
    wait(last, timeout=60)
    del box, made
    gc.collect()
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    (holder,) = holders(client, last)
    if restart:
        fleet.restart("scheduler")
    fleet.kill(holder)
    assert last.result(60) == bytes(50_000)


@pytest.mark.parametrize("padding", [0, 100_000])
@pytest.mark.parametrize("fault", ["stop", "kill"])
def test_returned_futures_outlive_the_worker_that_made_them(fleet, fault, padding):
    def plan():
        return [get_client().submit(bytes, 10_000 + n) for n in range(3)], bytes(padding)

    def read():
        futures, _ = client.get_dataset("plan").result(60)
        return [len(each) for each in client.gather(futures)]

    client = fleet.start(workers=2, cap="400MiB")
    outer = client.submit(plan, **ON_W0)
    client.publish_dataset(outer, name="plan")
    assert read() == [10_000, 10_001, 10_002]
    eventually(lambda: any((fleet.state / "blobs").iterdir()))
    del outer
    getattr(fleet, fault)("w0")
    if fault == "stop":
        fleet.restart("scheduler")
    assert read() == [10_000, 10_001, 10_002]


def test_nothing_is_left_once_what_had_the_futures_is_released(fleet):
    client = fleet.start(workers=1, cap="400MiB")
    boxes = [SimpleNamespace(inner=client.submit(bytes, 5_000 + n)) for n in range(20)]
    outer = client.map(lambda box: [get_client().submit(len, box.inner)], boxes)
    assert client.gather(client.gather(outer)) == [[5_000 + n] for n in range(20)]
    del boxes, outer
    gc.collect()
    eventually(lambda: not any(client.has_what().values()))


@pytest.mark.parametrize("padding", [2_000, 8_000_000])
def test_many_tasks_share_one_argument_with_a_future_in_it(client, padding):
    box = SimpleNamespace(seven=client.submit(abs, -7), padding=dict.fromkeys(range(padding // 8)))
    futures = client.map(lambda n, box: n * box.seven.result(), range(40), box=box)
    del box
    assert client.gather(futures) == [7 * n for n in range(40)]
