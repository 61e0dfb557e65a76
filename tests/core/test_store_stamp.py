"""Publishing a stored result ends only once the store can tell an older folder by its stamp."""

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import StoreAnswered, WorkerSpoke
from slackwater.core.scheduler.storing.witness import AWAITED_SECONDS
from slackwater.protocol.clients import Publish
from slackwater.protocol.store import Deposit, Deposited, Errand, Stamp
from slackwater.protocol.workers import Done
from tests.core.desk import Desk

OUTAGE = 3 * AWAITED_SECONDS


def published_again(is_stored=True, publishes=True, seconds=None):
    """Returns the store's errand with the stamp from before that, and a look at the answer."""
    desk = Desk(store="s3://night", longest_outage=OUTAGE)
    desk.worker("a")
    ann = desk.client(1)
    desk.handle(WorkerSpoke("a", [Done(key := ann.submit(), 1, MIB, 7, 0, 0.1)]))
    ann.change(Publish, "draw", [key], b"")
    desk.wait(1)
    (deposit,) = desk.heard("a", Deposit)
    if is_stored:
        desk.handle(WorkerSpoke("a", [Deposited(deposit.number, deposit.object.name)]))
    earlier = stamping(desk)
    if publishes:
        ann.change(Publish, "later", [key], b"")
    request = ann.pose("stamped", keys=[key], seconds=seconds)

    def answer(seconds=1):
        desk.wait(seconds)
        return ann.answer(request)

    return desk, earlier, answer


def is_confirmed(answer):
    return not (answer.error or answer.value)


def stamping(desk):
    store = desk.cluster.objects.store
    return Errand("stamp", stamp=Stamp(store.folder, store.stamp))


def test_an_earlier_stamp_does_not_end_the_wait():
    desk, earlier, answer = published_again()
    desk.handle(StoreAnswered(earlier))
    assert answer() is None
    desk.handle(StoreAnswered(stamping(desk)))
    assert is_confirmed(answer())


def test_a_stored_result_is_not_confirmed_until_a_failing_store_has_the_stamp():
    desk, _, answer = published_again()
    desk.handle(StoreAnswered(stamping(desk), "it is down"))
    assert answer(AWAITED_SECONDS + 1) is None
    desk.handle(StoreAnswered(stamping(desk)))
    assert is_confirmed(answer())


def test_the_publisher_is_told_if_the_store_never_takes_the_stamp():
    desk, _, answer = published_again()
    desk.handle(StoreAnswered(stamping(desk), "it is down"))
    assert answer(OUTAGE - 1) is None
    assert answer(2).value == "it is down"


def test_a_result_that_is_kept_in_any_other_way_gets_a_stamp_too():
    desk, earlier, answer = published_again(publishes=False)
    desk.handle(StoreAnswered(earlier))
    assert answer() is None
    desk.handle(StoreAnswered(stamping(desk)))
    assert is_confirmed(answer())


def test_the_asker_may_wait_for_less():
    _, _, answer = published_again(seconds=2)
    assert answer(3).value == "it does not answer"


def test_a_failing_store_does_not_stop_the_publishing_of_what_it_lacks():
    desk, _, answer = published_again(is_stored=False)
    desk.handle(StoreAnswered(stamping(desk), "it is down"))
    assert is_confirmed(answer())


def test_a_silent_store_delays_that_only_for_a_while():
    _, _, answer = published_again(is_stored=False)
    assert answer(AWAITED_SECONDS - 1) is None
    assert is_confirmed(answer(2))


def test_a_result_that_the_store_lacks_waits_for_no_stamp():
    desk = Desk(store="s3://night")
    ann = desk.client(1)
    ann.change(Publish, "draw", [key := ann.submit()], b"")
    assert is_confirmed(ann.answer(ann.pose("stamped", keys=[key])))
