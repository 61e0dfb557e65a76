"""Who may lead, from one snapshot. Silence is doubt, and doubt waits for an operator."""

from dataclasses import replace
from functools import partial

import pytest
from msgspec import structs

from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.election import Snapshot, decide
from slackwater.core.scheduler.leadership.roll_call import Answer, Standing
from slackwater.core.scheduler.leadership.succession import GIVEN_UP, SLOW_BEATS, Term
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Hearsay, Peer

A, B, C, D = (Peer(f"{name}:1", f"{name}:/state") for name in "abcd")
OLD, NEW = Head(5, 40, 7), Head(5, 50, 7)


def answer(peer, head, **more):
    return Answer(peer, Ancestry(head, head), [A], 1, [1], **more)


def renamed(*others, head=OLD, **more):
    """B followed A, which is gone for good."""
    standing = Standing("first", [A], B.address, A)
    return Snapshot(answer(B, head), standing, list(others), None, is_new_name=True, **more)


@pytest.mark.parametrize("former_mark", [None, OLD, NEW])
@pytest.mark.parametrize("hearsay", [[], [Hearsay(["a:1"])]], ids=["silent", "a newcomer"])
def test_no_one_is_given_up_without_a_witness_or_an_operator(former_mark, hearsay):
    now = renamed(former_mark=former_mark, hearsay=hearsay)
    verdict = decide(now)
    assert "slackwater lead b:1" in verdict.obstacle and verdict.wants_workers
    assert not decide(replace(now, excused=verdict.doubted)).obstacle


def test_workers_are_asked_before_an_operator_is():
    verdict = decide(renamed())
    assert verdict.obstacle and verdict.wants_workers and not verdict.doubted


def test_a_worker_that_knew_this_one_is_a_witness_of_all_that_joined_since():
    assert not decide(renamed(hearsay=[Hearsay(["a:1"], ["b:1"])])).obstacle
    assert "--give-up 2" in decide(renamed(hearsay=[Hearsay(["a:1", "c:1"], ["b:1"])])).obstacle
    came_and_went = [Hearsay(["a:1"], ["c:1", "b:1"])]
    assert "c:1 has been one of them" in decide(renamed(hearsay=came_and_went)).obstacle
    assert not decide(renamed(answer(C, Head(5, 30, 7)), hearsay=came_and_went)).obstacle


def test_a_worker_that_was_cut_off_hides_nobody_whom_etcd_knows():
    now = renamed(hearsay=[Hearsay(["a:1", "b:1"])], former_members=["a:1", "b:1", "c:1"])
    assert "c:1 has been one of them" in decide(replace(now, former_mark=NEW)).obstacle
    assert not decide(replace(now, former_mark=OLD)).obstacle
    assert not decide(replace(now, former_mark=NEW, former_members=["a:1", "b:1"])).obstacle


def test_the_former_mark_is_a_witness_if_etcd_has_kept_running_and_another_folder_agrees():
    beside_c = partial(renamed, answer(C, OLD), hearsay=[], etcd_has_run=True)
    assert not decide(beside_c(head=NEW, former_mark=NEW)).obstacle
    assert decide(beside_c(former_mark=NEW)).doubted
    assert decide(beside_c(head=NEW, former_mark=OLD)).doubted


@pytest.mark.parametrize("head", [OLD, NEW])
@pytest.mark.parametrize("former_mark", [OLD, NEW])
def test_two_old_folders_do_not_believe_an_etcd_that_is_as_old(head, former_mark):
    now = renamed(answer(C, OLD), head=head, former_mark=former_mark, hearsay=[])
    assert A in (doubted := decide(now).doubted)
    assert not decide(replace(now, excused=doubted)).obstacle


def test_an_unmarked_old_folder_answers_for_nobody():
    standing, rolled_back = Standing("first", [A], B.address), answer(A, OLD)
    now = Snapshot(answer(B, NEW), standing, [rolled_back], NEW, hearsay=[])
    assert decide(now).doubted == {A}
    assert not decide(replace(now, hearsay=[Hearsay(["b:1", "a:1"])])).obstacle
    assert not decide(replace(now, answers=[answer(A, NEW)])).obstacle
    assert not decide(replace(now, etcd_has_run=True)).obstacle


def test_a_restored_backup_does_not_answer_for_itself_under_its_former_name():
    own, standing = answer(B, OLD, is_restored=True), Standing("first", [A], B.address)
    assert decide(Snapshot(own, standing, [answer(A, OLD)], OLD, hearsay=[])).doubted == {B}


def test_a_restored_backup_waits_for_a_scheduler_that_etcd_knows_to_have_joined():
    now = renamed(hearsay=[], former_mark=NEW, former_members=["a:1", "b:1", "c:1"])
    now = replace(now, own=structs.replace(now.own, is_restored=True))
    assert "c:1 has been one of them" in decide(now).obstacle
    assert not decide(replace(now, answers=[answer(C, Head())])).obstacle


def test_so_does_an_unmarked_folder_from_when_it_was_alone():
    own, standing = structs.replace(answer(B, OLD), rivals=[]), Standing("first", [], B.address)
    now = Snapshot(own, standing, [], None, True, NEW, ["b:1", "c:1"])
    assert "c:1 has been one of them" in (verdict := decide(now)).obstacle
    assert not decide(replace(now, excused=verdict.doubted)).obstacle
    for mark in OLD, Head(5, 50, 8), Head(GIVEN_UP, 0, 7):
        assert not decide(replace(now, former_mark=mark)).obstacle


def test_a_restored_backup_leads_under_a_new_name_but_answers_for_nobody():
    now = renamed(hearsay=[])
    assert not decide(replace(now, own=structs.replace(now.own, is_restored=True))).obstacle
    now = replace(now, is_new_name=False, mark=OLD)
    assert not decide(replace(now, answers=[answer(A, OLD)])).obstacle
    assert decide(replace(now, answers=[answer(A, OLD, is_restored=True)])).doubted == {A}


@pytest.mark.parametrize("state", ["is_opening", "has_data"])
def test_an_empty_folder_founds_nothing_beside_a_fuller_one(state):
    own = Answer(B, Ancestry(), [], 1, [])
    other = Answer(A, Ancestry(), [], 0, [], **{state: True})
    assert decide(Snapshot(own, Standing(), [other], None)).doubted == {A}
    assert not decide(Snapshot(own, Standing(), [], None)).obstacle


def test_one_that_is_still_opening_its_folder_is_not_given_up():
    opening = Answer(A, Ancestry(), [], 0, [], is_opening=True)
    assert decide(renamed(opening, hearsay=[Hearsay(["a:1", "b:1"])])).doubted == {A}


def test_a_write_waits_only_so_long_for_a_standby_that_is_heard_but_slow():
    term = Term(Ancestry(), 0, 7, 0.0)
    term.joined("link", "b:1", Head())
    term.stored(1), term.heard("link", 1), term.next_mark(), term.marked(), term.stored(2)
    for _ in range(SLOW_BEATS):
        assert term.next_mark() is None
        term.beat(0.0), term.heard("link", 1)
    assert term.next_mark() == term.head(2) and term.view().behind == ["b:1"]
    term.marked(), term.heard("link", 2), term.stored(3)
    assert term.next_mark() is None and term.view().in_step == ["b:1"]
