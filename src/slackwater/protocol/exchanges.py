"""What an exchange adds to the links. A block is named by its key and checksum."""

from __future__ import annotations

from slackwater.protocol.base import Message

Blocks = list[tuple[int, int]]
Holders = list[tuple[str, Blocks]]  # each worker's address, with the blocks to read there
NOWHERE = "nowhere"  # the last address, for the blocks that are being made again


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

    Each lists the same blocks as the one before, unless either is empty.
    """

    exchange: int
    holders: Holders  # none, once the worker may forget it


class Assemble(Message):
    """Answers a Locate for a result of an exchange, after that exchange's Directory."""

    key: int
    exchange: int
    section: int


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
