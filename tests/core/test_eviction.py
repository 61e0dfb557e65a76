from slackwater.config.limits import GIB, MIB
from slackwater.core.worker.effects import Copy, Write
from slackwater.core.worker.eviction import Eviction
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.store import Store
from slackwater.core.worker.warming import Warming
from slackwater.protocol.memory import Holding
from slackwater.protocol.slots import Result
from slackwater.protocol.tasks import Run
from tests.core.test_admission import Busy


def part(key, **fields):
    return Copy(
        key, MIB, 7, number=key, next_use=1000 + key, touched=key, **{"offset": 0, **fields}
    )


def test_one_read_back_does_not_condemn_older_results_whose_users_are_to_come():
    eviction, oldest, written = Eviction(), part(1), part(2, disk=0)
    eviction.owned(10, user=1, weight=1.0)
    eviction.add(oldest)
    eviction.add(written)
    eviction.discard(part(3, offset=-1, disk=MIB))
    assert eviction.choose(now=4.0) is written
    eviction.owned(2000, user=1, weight=1.0)
    assert eviction.choose(now=4.0) is oldest


def test_a_result_that_was_written_ahead_stays_for_its_first_user():
    eviction, older = Eviction(), part(1, disk=0)
    eviction.add(older)
    eviction.add(part(2, disk=MIB, is_new=True))
    assert eviction.choose(now=3.0) is older


def test_writing_ahead_catches_up_with_a_forecast_that_rises():
    store = Store(Ledger(16 * GIB, 0, []), 0)
    for key in range(1, 101):
        store.add(part(key, offset=store.ledger.reserve_pages(MIB), ready=True))
        store.write_ahead(1, 0.125 if key < 90 else 0.5, MIB)
    assert sum(isinstance(each, Write) for each in store.effects) == 50


def test_the_spill_file_grows_ahead_of_writes_but_not_past_its_limit():
    store = Store(Ledger(GIB, 0, []), 400 * MIB)
    warming, ready = Warming(store.ledger, store.disk), 0
    for count in range(400):
        start = store.reserve_disk(MIB)
        assert count not in range(130, 300) or start + MIB <= ready
        warming.advance(0)
        ready = max([each.offset + each.size for each in store.effects], default=0)
    assert ready <= 400 * MIB
    assert store.disk.used >= 399 * MIB  # a scrap may be left at the end of the last stretch


def test_results_made_before_their_users_arrived_are_not_the_first_to_be_written():
    node = Busy(slots=1)
    for key in range(1, 41):
        next_use, overflow = (1000 + key, 0.25) if key > 20 else (0, 0.0)
        node.tell(Run(key, 0, b"", [], 1, MIB, 0, False, next_use, overflow=overflow, group=5))
        node.says(0, Holding(10 * MIB, 0), Result(MIB, 7, 0.1))
    written = [each.copy.key for each in node.take(Write)]
    assert len(written) == 5 and min(written) > 20
