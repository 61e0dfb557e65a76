"""Which client a future belongs to, and which futures are the same."""

import gc
from types import SimpleNamespace

import dask.array as da
import pytest

from slackwater import Client, Future, Variable, as_completed, futures_of, get_client, wait

# Equal calls share a result, but each `submit` gives a future of its own, as on Dask.


ITEMS = pytest.mark.parametrize("items", [[1, 2, 3], [1, 2, 1]])


@ITEMS
def test_wait_gives_back_every_future(fleet, items):
    client = fleet.start(1)
    done, _ = wait([client.submit(abs, each) for each in items], 60)
    assert sum(future.result(60) for future in done) == sum(items)


@ITEMS
def test_a_dict_of_futures_has_every_call(fleet, items):
    client = fleet.start(1)
    rows = {client.submit(abs, each): row for row, each in enumerate(items)}
    assert sorted(rows[future] for future in as_completed(rows, timeout=60)) == [0, 1, 2]


def through_dataset(client, value):
    client.publish_dataset(runs=value)
    return client.get_dataset("runs")


def through_variable(client, value):
    variable = Variable("runs", client)
    variable.set(value)
    return variable.get(60)


@pytest.mark.parametrize("share", [through_dataset, through_variable])
def test_futures_are_found_in_the_dict_that_came_with_them(fleet, share):
    """A future that a shared value holds twice is still one future when the value is fetched."""
    client = fleet.start(1)
    mine = client.map(abs, range(3))
    futures, labels = share(client, (mine, dict(zip(mine, "abc", strict=True))))
    assert [labels[future] for future in futures] == ["a", "b", "c"]


# A process has clients of two clusters, and a task raises an exception that holds a future.


@pytest.mark.parametrize("is_raised", [False, True])
def test_the_future_can_be_used(fleet, cluster, is_raised):
    client = fleet.start(1, slots=2)

    def give():
        error = ValueError(get_client().submit(abs, -1))
        if is_raised:
            raise error
        return error

    with Client(cluster):  # the default one
        outer = client.submit(give)
        error = outer.exception(60) or outer.result(60)
        assert error.args[0].result(60) == 1


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("fetch", [Future.result, lambda future: future.client.gather([future])])
def test_so_can_one_in_what_a_fetch_raises(fleet, cluster, fetch, has_ended):
    client = fleet.start(1, slots=2)

    def fail():
        raise ValueError(get_client().submit(abs, -1))

    with Client(cluster):
        outer = client.submit(fail)
        if has_ended:
            wait([outer], 60)
        with pytest.raises(ValueError, match="Future") as raised:
            fetch(outer)
        assert raised.value.args[0].result(60) == 1


def test_a_future_in_an_exception_outlives_the_task_that_raised_it(fleet):
    client = fleet.start(1)

    def fail():
        raise ValueError(get_client().submit(abs, -1))

    def let_go():
        gc.collect()
        return get_client().submit(abs, -2).result()  # so the release has arrived

    wait([outer := client.submit(fail)], 60)
    assert client.submit(let_go).result(60) == 2
    assert outer.exception(60).args[0].result(60) == 1


@pytest.mark.parametrize("releases", [False, True])
def test_an_argument_may_have_a_released_future_in_it(fleet, releases):
    """An object still has a future that was released, and the task never looks at that future."""
    client = fleet.start(workers=1)
    state = SimpleNamespace(earlier=client.submit(abs, -4), step=7)
    assert state.earlier.result(60) == 4
    if releases:
        state.earlier.release()
    assert client.submit(lambda state: state.step, state).result(60) == 7


def test_a_returned_future_belongs_to_the_client_that_fetched_it(fleet, cluster):
    """A process has clients of two clusters."""
    client = fleet.start(1, slots=2)
    with Client(cluster):  # the default one
        inner = client.submit(lambda: get_client().submit(abs, -1)).result(60)
        assert inner.result(60) == 1
        assert inner.client is client


def test_returned_futures_outlive_a_worker_that_dies_as_they_are_delivered(fleet):
    """A result with futures in it must outlive its worker from the moment when it is delivered."""
    client = fleet.start(2)

    def parent():
        from slackwater import get_client

        children = get_client().map(abs, range(4), workers=["w1"])
        return children, bytes(5_000)  # too large for the scheduler to keep

    returned = client.submit(parent, workers=["w0"], allow_other_workers=True)
    returned.result(60)
    fleet.processes["w0"].kill()
    assert client.submit(len, returned).result(60) == 2


def test_who_has_lists_both_a_persisted_array_and_its_second_persist(fleet):
    """`who_has` answers for each future that it is given."""
    client = fleet.start(1)
    first = client.persist(da.arange(8, chunks=4) + 1)
    futures = futures_of([first, client.persist(first)])
    wait(futures, 60)
    assert set(client.who_has(futures)) == {future.key for future in futures}
