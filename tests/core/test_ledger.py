"""The ledger: every byte of the cap has one holder, and what does not fit is refused."""

import pytest

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Punch
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.processes.accounts import Account


@pytest.fixture
def effects():
    return []


@pytest.fixture
def ledger(effects):
    return Ledger(cap=100 * MIB, overhead=10 * MIB, effects=effects)


def test_the_heap_processes_and_results_share_one_cap(ledger):
    assert ledger.reserve(heap=20 * MIB)
    assert ledger.available == 70 * MIB
    assert Account(ledger=ledger).grow(30 * MIB)
    assert ledger.available == 40 * MIB
    assert ledger.reserve_pages(40 * MIB) is not None
    assert ledger.available == 0


def test_what_the_heap_holds_is_refused_to_tasks_and_results(ledger):
    ledger.reserve(heap=60 * MIB)
    process = Account(ledger=ledger)
    assert not process.grow(31 * MIB)
    assert ledger.reserve_pages(31 * MIB) is None
    assert (process.allowance, ledger.available) == (0, 30 * MIB)


def test_memory_that_is_given_back_can_be_reserved_again(ledger):
    first, second = Account(ledger=ledger), Account(ledger=ledger)
    first.grow(90 * MIB)
    first.charge(60 * MIB)
    assert second.grow(30 * MIB) and not second.grow(1)
    first.charge(0)
    assert second.grow(60 * MIB)


def test_memory_found_in_use_is_recorded_and_holds_up_everything_else(ledger):
    ledger.charge(heap=95 * MIB)
    assert ledger.available == -5 * MIB
    assert not Account(ledger=ledger).grow(1)
    assert ledger.reserve_pages(1) is None


@pytest.mark.parametrize("holder", ["heap", "allowances"])
def test_freed_pages_stay_warm_until_their_memory_is_reserved(ledger, effects, holder):
    ledger.arena.free(ledger.reserve_pages(80 * MIB), 80 * MIB)
    ledger.reserve(**{holder: 10 * MIB})
    assert effects == []
    ledger.reserve(**{holder: 25 * MIB})
    assert sum(each.size for each in effects if isinstance(each, Punch)) == 25 * MIB
