"""What an exchange adds to the links. A block is named by its key and checksum."""

from __future__ import annotations

from typing import cast

from msgspec import Raw
from msgspec.msgpack import Decoder, encode

from slackwater.protocol.base import Message

Blocks = list[tuple[int, int]]
Holders = list[tuple[str, Blocks]]  # each worker's address, with the blocks to read there
NOWHERE = "nowhere"  # the last address, for the blocks that are being made again

_HOLDERS = Decoder(Holders)


class MeasureSections(Message):
    """Asks a worker how large these blocks' sections are together."""

    exchange: int
    round: int
    blocks: Blocks


class SectionSizes(Message):
    exchange: int
    round: int
    ends: bytes  # see `exchange.blocks.Sizes`; empty if a block is not here, or is damaged


class Directory(Message):
    """Where an exchange's blocks are. It stands until the next one, or until the link closes.

    Each stands for the same blocks as the one before, unless either is empty.
    """

    exchange: int
    holders: Holders  # none, once the worker may forget it
    amends: bool = False  # it names only the blocks that have moved since the one before

    @classmethod
    def for_many(cls, exchange: int, holders: Holders, amends: bool = False) -> Directory:
        """Encoded once, however many it is sent to. Until then, only `after` can read it."""
        return cls(exchange, cast(Holders, Raw(encode(holders))), amends)

    def after(self, former: Holders) -> Holders:
        """The whole list, given that of the directory before it."""
        given: Holders | Raw = self.holders
        named = _HOLDERS.decode(given) if isinstance(given, Raw) else given
        if not self.amends:
            return named
        moved = {block for _, blocks in named for block in blocks}
        places: dict[str, Blocks] = {}
        for address, blocks in former:
            places.setdefault(address, []).extend(each for each in blocks if each not in moved)
        for address, blocks in named:
            places.setdefault(address, []).extend(blocks)
        places[NOWHERE] = places.pop(NOWHERE, [])
        return [(address, blocks) for address, blocks in places.items() if blocks]


class Assemble(Message):
    """Answers a Locate for a result of an exchange, after that exchange's Directory."""

    key: int
    exchange: int
    section: int


class Partners(Message):
    """Workers that this one is likely to gather from soon, so that it can open its links ahead."""

    addresses: list[str]


class Stalled(Message):
    """These tasks wait for blocks that are NOWHERE, and let others go first meanwhile."""

    keys: list[int]


class GetSections(Message):
    """On a data link. Answered by one Blob: this section of each block, end to end."""

    section: int
    blocks: Blocks
    holder: str = ""  # the address that the scheduler should pass this on to
    checked: bool = False  # by the holder too, as the asker has had bytes that were wrong
    worth: float = 0.0  # as in a Follow; with any, the Blob's bytes come as Stretches


class Stretch(Message):
    """Followed by the next `size` bytes of some sections, or by the pieces that they pack into."""

    size: int
    pieces: list[tuple[int, int]]  # each one's plain size and its tag: see `system.packing`
