"""Whether a scheduler that has not been watching etcd may believe its mark.

etcd may have gone back to a backup meanwhile, and nothing in it says so. So each folder notes its
rivals: the schedulers that could go on without it. While no one leads, each scheduler answers a
roll call in etcd. One leads only if its rivals, and theirs, have answered, and none has more.
A rival whose folder was lost can't name its own rivals, so its answer won't do: see `forgetful`.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Hashable, Iterator
from math import inf

from msgspec import Struct

from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Peer

ANSWERED_TERMS = 64


class Standing(Struct, array_like=True):
    """What a folder notes for itself alone. It is not copied to standbys."""

    cluster_name: str = ""  # under which it last led or followed
    rivals: list[Peer] = []
    address: str = ""  # its own then, by which workers may still know it
    leader: Peer | None = None  # whom it followed then
    etcd_starts: dict[str, str] = {}  # when each member's process had started by then


class Answer(Struct, array_like=True):
    peer: Peer
    folder: Ancestry
    rivals: list[Peer]
    call: int  # random, and new whenever what was heard before may be out of date
    heard: list[int]  # others' calls. Only an answer that has one's own is known to be fresh
    has_data: bool = False
    is_opening: bool = False  # its folder, so all else is yet to come
    is_restored: bool = False  # an operator has put a backup in its place


def answer(peer: Peer, folder: Ancestry, rivals: list[Peer], call: int, at: list[Answer]) -> Answer:
    terms = dict(sorted(folder.earlier.items())[-ANSWERED_TERMS:])
    heard = sorted(each.call for each in at if each.peer.address != peer.address)
    return Answer(peer, Ancestry(folder.head, folder.acknowledged, terms), rivals, call, heard)


def absent(own: Answer, answers: list[Answer]) -> list[Peer]:
    """Those that may have later work, and have not answered."""
    return [
        rival
        for rival, present in _rivals(own, answers)
        if not present and rival != own.peer and not _has_moved(rival, own)
    ]


def forgetful(own: Answer, answers: list[Answer], leader: Peer | None) -> list[Peer]:
    """Those whose folders are empty or have gone back. Any scheduler may have joined one of
    them and gone on from there, and only a worker that kept running or an operator can say.

    A standby may just be `behind`, but the `leader` of this folder had all that it acknowledged.
    """
    found = (
        each.peer
        for _, present in _rivals(own, answers)
        for each in present
        if each.is_restored
        or not each.folder.head.epoch
        or (leader and each.peer.is_same(leader) and not each.folder.has(own.folder.acknowledged))
    )
    is_backup = own.is_restored and bool(own.folder.head.cluster)
    return list(dict.fromkeys([*found, *[own.peer] * is_backup]))


def behind(own: Answer, answers: list[Answer]) -> list[Peer]:
    """The rivals that were still catching up, or else have led since and been rolled back."""
    present = (each for _, found in _rivals(own, answers) for each in found)
    return [each.peer for each in present if not each.folder.has(own.folder.acknowledged)]


def _rivals(own: Answer, answers: list[Answer]) -> Iterator[tuple[Peer, list[Answer]]]:
    """Its own and theirs, each with its fresh answers."""
    fresh, asked = _fresh(own, answers), list(own.rivals)
    for rival in asked:
        yield rival, (present := [each for each in fresh if each.peer.is_same(rival)])
        for each in present:
            asked += [further for further in each.rivals if further not in asked]


def ahead(own: Answer, answers: list[Answer], mark: Head | None) -> list[Peer]:
    """Those with more. Even a write that is not noted as acknowledged may have been."""
    ours = own.folder
    return [
        each.peer
        for each in _fresh(own, answers)
        if each.folder.has(mark or Head())
        and not ours.has(each.folder.head)
        and (each.folder.has(ours.head) or ours.lacks(each.folder.acknowledged))
    ]


def count_folders(own: Answer, answers: list[Answer]) -> int:
    """Those of its cluster that have answered, itself included."""
    cluster = own.folder.head.cluster
    return 1 + sum(each.folder.head.cluster == cluster for each in _fresh(own, answers))


def _has_moved(rival: Peer, own: Answer) -> bool:
    """Whether another's rival is this scheduler, as it was once known."""
    return rival not in own.rivals and rival.is_same(own.peer)


def _fresh(own: Answer, answers: list[Answer]) -> list[Answer]:
    return [each for each in answers if own.call in each.heard]


class Heirs:
    """A leader's rivals: those whose folders may have its latest marked write."""

    def __init__(self, earlier: list[Peer]) -> None:
        # Each with the last write that it may have been sent.
        self._sent: dict[Hashable, tuple[Peer, float]] = {peer: (peer, 0) for peer in earlier}
        self._notes: deque[list[Peer]] = deque()  # on their way to the disk
        self._on_disk: list[Peer] | None = None

    @property
    def peers(self) -> list[Peer]:
        return list(dict.fromkeys(peer for peer, _ in self._sent.values()))

    def joined(self, link: Hashable, peer: Peer) -> None:
        self._sent[link] = peer, inf

    def left(self, link: Hashable, last_write: int) -> None:
        """It is sent no later write, unless it has `joined` again."""
        if each := self._sent.pop(link, None):
            self._sent[each[0]] = each[0], last_write

    def is_fed(self, link: Hashable) -> bool:
        """Whether it may be sent writes: only while a restart of this one would wait for it."""
        return link in self._sent and self.is_noted(self._sent[link][0])

    def has_left_with(self, number: int) -> bool:
        """Whether one that is sent nothing more may have this write."""
        return any(number <= sent < inf for _, sent in self._sent.values())

    def marked(self, number: int) -> None:
        self._sent = {link: each for link, each in self._sent.items() if each[1] >= number}

    def next_note(self) -> list[Peer] | None:
        """What to store, if they have changed. Each is then `noted`, in turn."""
        if (peers := self.peers) == (self._notes[-1] if self._notes else self._on_disk):
            return None
        self._notes.append(peers)
        return peers

    def noted(self) -> None:
        self._on_disk = self._notes.popleft()

    def is_noted(self, peer: Peer) -> bool:
        """Whether the disk names it, however many of the notes reach it."""
        return all(any(map(peer.is_same, note)) for note in (self._on_disk or [], *self._notes))
