"""The link on which a leading scheduler ships its state folder to a standby, one message a frame.

The leader sends a snapshot's Rows, then the literals that the standby lacks, then a Commit that
replaces all. After that it sends each literal and each write as they happen, in order.
Literals are compared by their checksums, and either side repairs its own from the other's.
"""

from __future__ import annotations

from msgspec import Struct

from slackwater.protocol.base import Message, Ping
from slackwater.protocol.transfers import Put


class Peer(Struct, array_like=True, frozen=True):
    """A scheduler. It may come back on another port, or with another disk."""

    address: str
    folder: str = ""  # its host's name, and its state folder's path

    def is_same(self, other: Peer) -> bool:
        return self.address == other.address or self.folder == other.folder


class Hearsay(Struct, array_like=True):
    """The addresses of the schedulers that leaders have named to a worker since it started."""

    latest: list[str] = []  # the last leader, and then its standbys
    earlier: list[str] = []  # all others


class Has(Message):
    """A page of the checksums of the standby's literals, by key. 0 is for one that is lost.

    After Follow, it names those that have been damaged since.
    """

    checksums: dict[int, int]


class Follow(Message):
    """Comes after the first Has pages. Each head is an epoch, a position and a cluster."""

    peer: Peer
    head: tuple[int, int, int] = (0, 0, 0)
    acknowledged: tuple[int, int, int] = (0, 0, 0)
    dashboard: str = ""  # the address that it will serve that at, if it comes to lead


class Parted(Message):
    """The answer to a Follow whose acknowledged write the leader lacks."""


class Vouched(Message):
    """The answer to a Follow from one that may take over as it is, without the snapshot."""


class Rivals(Message):
    """The leader, and its other standbys that could go on without this one."""

    peers: list[Peer]


class Stored(Message):
    """The latest write on the standby's disk. Repeated for as long as it is keeping up."""

    number: int
    room: int = 0  # bytes that its disk could take now


class Echo(Message):
    """The leader sends it back behind its writes so far, so the standby knows when it had all."""

    sent_at: float  # on the standby's clock


class Marked(Message):
    """etcd has this write's mark, so it may have been acknowledged."""

    number: int


class Fetch(Message):
    """Asks for part of a literal, and is answered by a Piece."""

    key: int
    start: int
    size: int


class FetchRow(Message):
    """Asks for the blob of a row that has one of these checksums, and is answered by a Piece."""

    shelf: int
    name: int
    checksums: list[int]


class Piece(Message):
    data: bytes  # short, if the file is


class Rows(Message):
    """A page of the next Commit."""

    rows: list[tuple[int, int, bytes | None]]


class Commit(Message):
    number: int
    replaces_all: bool = False
    rivals: list[Peer] = []  # with `replaces_all`


class Delete(Message):
    literals: list[int]


FromStandby = Has | Follow | Stored | Piece | Echo
_Reply = Parted | Vouched | Echo
ToStandby = Rows | Commit | Put | Delete | Marked | Rivals | Fetch | FetchRow | _Reply | Ping
