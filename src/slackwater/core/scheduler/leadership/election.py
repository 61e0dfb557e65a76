"""Whether a scheduler may campaign while no one leads: one function of one snapshot.

Every scheduler that may have later work must be heard, or be ruled out by a witness. Where there
is none, the scheduler waits for an operator. See journal/who-may-lead.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from slackwater.core.scheduler.leadership import roll_call
from slackwater.core.scheduler.leadership.roll_call import Answer, Standing
from slackwater.core.scheduler.leadership.succession import GIVEN_UP
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Hearsay, Peer

GIVING_UP = "To go on without that work, start this scheduler under a new --cluster-name"


@dataclass(frozen=True, slots=True)
class Snapshot:
    own: Answer
    standing: Standing
    answers: list[Answer]  # all that etcd has
    mark: Head | None
    is_new_name: bool = False
    former_mark: Head | None = None  # under the name that the folder notes, if that is another
    former_members: Sequence[str] = ()  # the addresses of all that have led or followed there
    hearsay: list[Hearsay] | None = None  # from each worker that answered; None until asked
    excused: frozenset[Peer] = frozenset()  # by an operator
    most_given_up: int = 1
    former_schedulers: int = 0
    etcd_has_run: bool = False  # since this folder was last written, so it has not been restored


@dataclass(frozen=True, slots=True)
class Verdict:
    own: Answer  # for etcd, with the rivals that workers have named
    obstacle: str = ""  # why it must wait, if it must
    doubted: frozenset[Peer] = field(default_factory=frozenset)  # whom an operator may excuse
    wants_workers: bool = False  # to be asked again


def named(peers: list[Peer]) -> str:
    return " and ".join(f"{peer.address} ({peer.folder})" for peer in peers)


def decide(now: Snapshot) -> Verdict:
    told = now.hearsay or []
    own = replace(now.own, rivals=now.own.rivals + _unknown(now, [h.latest for h in told]))
    gives_up = now.mark is None and now.is_new_name
    absent = roll_call.absent(own, now.answers)
    # Any scheduler may have joined one of these, and gone on from there.
    blanks = roll_call.forgetful(own, now.answers, now.standing.leader) + absent * gives_up
    blanks += [] if now.etcd_has_run else roll_call.behind(own, now.answers)
    has_witness = any(not _addresses(now).isdisjoint(h.latest + h.earlier) for h in told)
    wants_workers = bool(blanks or (own.rivals and gives_up)) and not has_witness

    def wait(obstacle: str) -> Verdict:
        return Verdict(own, f"no scheduler leads: {obstacle}", wants_workers=wants_workers)

    if ahead := roll_call.ahead(own, now.answers, now.mark):
        return wait(f"{named(ahead)} has work that this lacks. {GIVING_UP}")
    if own.folder.head.cluster and not now.standing.cluster_name:
        if lack := _unnamed_rivals(now, roll_call.count_folders(own, now.answers)):
            return wait(lack)
    elif wants_workers and now.hearsay is None:
        return wait("asking workers which schedulers there have been")
    elif absent and not gives_up:
        return wait(
            f"waiting for {named(absent)}, which may have later work. Start it. If its folder is "
            f"lost, start every other scheduler, and then that one on an empty folder. {GIVING_UP}"
        )
    elif len({each.address for each in absent}) > now.most_given_up:
        return wait(
            f"waiting for {named(absent)}, which may have later work. Start those that are left "
            "under this name too. To go on without them all, start this one with --give-up "
            f"{len(absent)}"
        )
    doubts = _founding_doubts(now)
    if blanks and not (gives_up and _etcd_vouches(now)):
        is_chosen = gives_up and own.is_restored  # an operator has gone back to this past
        doubts |= _unseen_heirs(now, own) if has_witness or is_chosen else _silence(blanks, absent)
    elif gives_up and _is_outlived(now):
        doubts |= _unseen_heirs(now, own)
    if doubted := frozenset(doubts) - now.excused:
        obstacle = (
            f"no scheduler leads: {'; '.join(sorted({doubts[each] for each in doubted}))}. Start "
            "every scheduler that still has its folder. If none leads then, go on from this one "
            f"with: slackwater lead {own.peer.address}"
        )
        return Verdict(own, obstacle, doubted, wants_workers)
    return Verdict(own)


def _addresses(now: Snapshot) -> set[str]:
    return {now.own.peer.address, now.standing.address}


def _unknown(now: Snapshot, lists: list[list[str]]) -> list[Peer]:
    known = _addresses(now) | {each.address for each in now.own.rivals}
    said = sorted({each for addresses in lists for each in addresses} - known)
    return [Peer(each, f"a worker names {each}") for each in said]


def _unnamed_rivals(now: Snapshot, answered: int) -> str:
    """A folder from 0.3 names none, and this etcd may not know of its latest work."""
    if now.mark is None and not now.former_schedulers:
        return (
            f"{now.own.peer.folder} is from 0.3 or earlier, and this etcd can't tell whether it "
            "has the latest work. Use the former etcd and cluster_name, or start all N schedulers "
            "that are left with --former-schedulers N"
        )
    lacking = now.former_schedulers - answered
    return f"waiting for {lacking} more, which may have later work" if lacking > 0 else ""


def _founding_doubts(now: Snapshot) -> dict[Peer, str]:
    """A new name goes to no folder while a fuller one may be on its way."""
    own = now.own
    is_empty = not (own.has_data or own.folder.head.epoch)
    return {
        each.peer: f"{named([each.peer])} "
        + ("is still opening its folder" if each.is_opening else "has data, and this has none")
        for each in now.answers
        if now.mark is None and not each.peer.is_same(own.peer)
        if each.is_opening or (each.has_data and is_empty)
    }


def _etcd_vouches(now: Snapshot) -> bool:
    """The former name's mark says that no one went further than this folder. That is believed only
    of an etcd that has kept running, and once another folder has answered, and agrees."""
    mark, own = now.former_mark, now.own
    if mark is None or not (now.etcd_has_run and own.folder.has(mark)):
        return False
    agree = all(each.folder.acknowledged <= mark for each in (own, *now.answers))
    return agree and roll_call.count_folders(own, now.answers) > 1


def _is_outlived(now: Snapshot) -> bool:
    """The former name's mark shows work that this folder lacks, perhaps by those it never knew."""
    mark = now.former_mark
    return mark is not None and mark.epoch != GIVEN_UP and now.own.folder.lacks(mark)


def _unseen_heirs(now: Snapshot, own: Answer) -> dict[Peer, str]:
    """Those that left before the last leader did, but perhaps after this one. A worker may have
    been cut off, so if etcd knows of work that this folder lacks, its own list counts too."""
    lists = [each.earlier for each in now.hearsay or ()]
    if now.former_mark and not own.folder.has(now.former_mark):
        lists.append([*now.former_members])
    earlier = _unknown(now, lists)
    unheard = roll_call.absent(replace(own, rivals=earlier), now.answers)
    reason = "{} has been one of them, and may have later work"
    unknown = (each for each in unheard if each in earlier and each not in own.rivals)
    return {each: reason.format(each.address) for each in unknown}


def _silence(blanks: list[Peer], absent: list[Peer]) -> dict[Peer, str]:
    return {
        each: f"the folder of {named([each])} "
        + ("is given up" if each in absent else "is empty or has gone back, or else is behind")
        + ", and no worker has kept running to say whether a scheduler that joined it has later "
        "work"
        for each in blanks
    }
