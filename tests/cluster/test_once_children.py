"""A task that starts again must not repeat what it had marked `once`."""

import os

import dask
import pytest

from slackwater import Client, Event, KilledWorker, fire_and_forget, get_client
from tests.cluster.fleet import Fleet
from tests.cluster.rig import Rig
from tests.deploy.processes import eventually


@pytest.fixture(scope="module")
def client():
    with Rig(1, slots=3) as rig:
        yield rig.client


class Till:
    def charge(self, folder):
        charge(folder)


def charge(folder, *_):
    with (folder / "charges").open("a") as file:
        file.write("x")


def charges(folder):
    return len((folder / "charges").read_text())


def submit(folder, client=None):
    with dask.annotate(once=True):
        (client or get_client()).submit(charge, folder, pure=False).result()


def compute(folder):
    with dask.annotate(once=True):
        step = dask.delayed(charge)(folder)
    get_client().compute(step).result()


def through_a_child(folder):
    get_client().submit(submit, folder, pure=False).result()


def is_first_run(folder):
    is_first = not (folder / "ran").exists()
    (folder / "ran").touch()
    return is_first


def then_crash(work, folder):
    work(folder)
    if is_first_run(folder):
        os._exit(1)


pytestmark = pytest.mark.filterwarnings("ignore:a task was stopped")


@pytest.mark.parametrize("work", [submit, compute, through_a_child])
def test_a_parent_that_dies_fails_until_it_is_retried(client, tmp_path, work):
    order = client.submit(then_crash, work, tmp_path)
    with pytest.raises(KilledWorker, match="could repeat charge-"):
        order.result(120)
    assert charges(tmp_path) == 1
    order.retry()
    order.result(120)
    assert charges(tmp_path) == 2


def test_so_does_one_with_a_client_of_its_own(client, tmp_path):
    address = client.scheduler.address
    order = client.submit(then_crash, lambda folder: submit(folder, Client(address)), tmp_path)
    with pytest.raises(KilledWorker, match="could repeat charge-"):
        order.result(120)
    assert charges(tmp_path) == 1


def test_so_does_one_that_called_an_actor_unless_it_has_retries(client, tmp_path):
    till = client.submit(Till, actor=True).result(120)

    def order(till, folder):
        then_crash(lambda folder: till.charge(folder).result(), folder)

    with pytest.raises(KilledWorker, match="could repeat charge-"):
        client.submit(order, till, tmp_path).result(120)
    (tmp_path / "ran").unlink()
    client.submit(order, till, tmp_path, retries=1, pure=False).result(120)
    assert charges(tmp_path) == 3


def test_retries_do_not_repeat_an_annotated_child(client, tmp_path):
    with pytest.raises(ZeroDivisionError):
        client.submit(lambda: (submit(tmp_path), 1 / 0), retries=2).result(120)
    assert charges(tmp_path) == 1


def test_a_repeatable_parent_starts_again(client, tmp_path):
    with dask.annotate(repeatable=True):
        order = client.submit(then_crash, submit, tmp_path)
    order.result(120)
    assert charges(tmp_path) == 2


@pytest.mark.parametrize("is_fired", [False, True])
def test_a_child_that_has_not_begun_bars_it_only_if_it_still_will(client, tmp_path, is_fired):
    def order():
        inner, is_first = get_client(), is_first_run(tmp_path)
        before = inner.submit(lambda: is_first and eventually((tmp_path / "go").exists, 120))
        with dask.annotate(once=True):
            child = inner.submit(charge, tmp_path, before)
        if is_fired:
            fire_and_forget(child)
        if is_first:
            inner.submit(int, pure=False).result()  # so the scheduler has the child
            os._exit(1)
        child.result()

    error = client.submit(order).exception(120)
    assert isinstance(error, KilledWorker) if is_fired else error is None
    (tmp_path / "go").touch()
    eventually(lambda: (tmp_path / "charges").exists() and charges(tmp_path) == 1, 120)


def test_a_later_scheduler_does_not_start_a_lost_grandparent_again(tmp_path):
    def order():
        through_a_child(tmp_path)
        if is_first_run(tmp_path):
            Event("never").wait(120)

    with Fleet(tmp_path) as fleet:
        ordered = fleet.start(1, slots=2).submit(order)
        eventually((tmp_path / "ran").exists, 120)
        fleet.restart("scheduler")
        fleet.restart("w0")
        with pytest.raises(KilledWorker, match="could repeat charge-"):
            ordered.result(120)
    assert charges(tmp_path) == 1
