"""Who must wait for whom, when etcd's mark may be an old one."""

from slackwater.core.scheduler.leadership import roll_call
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.roll_call import Answer, Heirs
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Peer

A, B, C = (Peer(f"{name}:1", f"{name}:/state") for name in "abc")
MARK = Head(5, 40, 7)


def answer(peer, rivals=(), position=40, heard=(1,)):
    """A's call is 1."""
    folder = Ancestry(Head(5, position, 7), MARK)
    return Answer(peer, folder, list(rivals), 1 if peer == A else 2, list(heard))


def test_rivals_and_their_rivals_must_answer_this_very_call():
    own = answer(A, [B], heard=())
    assert roll_call.absent(own, [own]) == [B]
    assert roll_call.absent(own, [answer(B, heard=[9])]) == [B]  # as from etcd's backup
    assert roll_call.absent(own, [answer(B, [A, C])]) == [C]
    assert roll_call.absent(own, [answer(B, [A, C]), answer(C, [B])]) == []


def test_a_rival_may_have_another_port_or_another_disk():
    own = answer(A, [B], heard=())
    for moved in (Peer("b:2", B.folder), Peer(B.address, "new:/state")):
        assert roll_call.absent(own, [answer(moved, [Peer("a:2", A.folder)])]) == []


def test_a_write_that_is_not_yet_noted_as_acknowledged_decides_who_leads():
    own = answer(A, heard=())
    assert roll_call.ahead(own, [answer(B, position=41), answer(C)], MARK) == [B]
    assert roll_call.ahead(answer(A, position=42, heard=()), [answer(B, position=41)], MARK) == []
    empty = Answer(A, Ancestry(), [], 1, [])
    assert roll_call.ahead(empty, [answer(B)], None) == [B]


def test_a_standby_is_a_rival_until_a_write_that_it_was_never_sent_is_marked():
    heirs = Heirs([A])
    heirs.joined("link", B)
    assert heirs.peers == [A, B]
    heirs.marked(1)
    heirs.left("link", last_write=3)
    heirs.marked(3)
    assert heirs.peers == [B]
    heirs.marked(4)
    assert heirs.peers == []


def test_a_standby_is_sent_writes_only_while_every_note_that_may_survive_names_it():
    heirs = Heirs([])
    heirs.joined("link", B)
    assert heirs.next_note() == [B] and heirs.next_note() is None and not heirs.is_fed("link")
    heirs.noted()
    assert heirs.is_fed("link") and not heirs.has_left_with(3)

    heirs.left("link", last_write=3)  # for its silence
    heirs.left("link", last_write=4)
    assert heirs.is_noted(B) and not heirs.is_fed("link")
    assert heirs.has_left_with(3) and not heirs.has_left_with(4)
    heirs.marked(4)
    assert heirs.next_note() == []

    heirs.joined("link", B)
    assert heirs.next_note() == [B]
    for _ in range(2):
        assert not heirs.is_noted(B) and not heirs.is_fed("link")
        heirs.noted()
    assert heirs.is_fed("link")


def test_a_rival_with_an_empty_folder_or_a_leader_with_an_old_one_is_in_doubt():
    own = answer(A, [B], heard=())
    empty = Answer(C, Ancestry(), [], 2, [1])
    assert roll_call.forgetful(own, [answer(B), empty], B) == []  # which is nobody's rival
    assert roll_call.forgetful(own, [answer(B, [C]), empty], B) == [C]
    assert roll_call.forgetful(own, [answer(B, position=39)], B) == [B]
    assert roll_call.forgetful(own, [answer(B, position=39)], None) == []  # a standby may lag
