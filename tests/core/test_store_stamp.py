"""Publishing a stored result ends only once the store can tell an older folder by its stamp."""

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import StoreAnswered, WorkerSpoke
from slackwater.core.scheduler.storing.witness import AWAITED_SECONDS
from slackwater.protocol.clients import Publish
from slackwater.protocol.store import Deposit, Deposited, Errand, Stamp
from slackwater.protocol.workers import Done
from tests.core.desk import Desk


def published_again():
    """Returns the store's errand with the stamp from before that, and a look at the answer."""
    desk = Desk(store="s3://night")
    desk.worker("a")
    ann = desk.client(1)
    desk.handle(WorkerSpoke("a", [Done(key := ann.submit(), 1, MIB, 7, 0, 0.1)]))
    ann.change(Publish, "draw", [key], b"")
    desk.wait(1)
    (deposit,) = desk.heard("a", Deposit)
    desk.handle(WorkerSpoke("a", [Deposited(deposit.number, deposit.object.name)]))
    earlier = stamping(desk)
    ann.change(Publish, "later", [key], b"")
    request = ann.pose("stamped", dataset="later")

    def answer(seconds=1):
        desk.wait(seconds)
        return ann.answer(request)

    return desk, earlier, answer


def stamping(desk):
    store = desk.cluster.objects.store
    return Errand("stamp", stamp=Stamp(store.folder, store.stamp))


def test_an_earlier_stamp_does_not_end_the_wait():
    desk, earlier, answer = published_again()
    desk.handle(StoreAnswered(earlier))
    assert answer() is None
    desk.handle(StoreAnswered(stamping(desk)))
    assert not answer().error


def test_a_failing_store_does_not_stop_publishing():
    desk, _, answer = published_again()
    desk.handle(StoreAnswered(stamping(desk), "it is down"))
    assert not answer().error


def test_a_silent_store_delays_publishing_only_for_a_while():
    _, _, answer = published_again()
    assert answer(AWAITED_SECONDS - 1) is None
    assert not answer(2).error


def test_a_result_that_the_store_lacks_waits_for_no_stamp():
    desk = Desk(store="s3://night")
    ann = desk.client(1)
    ann.change(Publish, "draw", [ann.submit()], b"")
    assert not ann.answer(ann.pose("stamped", dataset="draw")).error
