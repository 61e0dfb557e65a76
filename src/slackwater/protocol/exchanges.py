"""What an exchange adds to the links. A block is named by its key and checksum."""

from __future__ import annotations

from slackwater.protocol.base import Message

Blocks = list[tuple[int, int]]
Holders = list[tuple[str, Blocks]]  # each worker's address, with the blocks to read there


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
    """Where an exchange's blocks are. It stands until the next one, or until the link closes."""

    exchange: int
    holders: Holders  # none, once the worker may forget it


class Assemble(Message):
    """Answers a Locate for a result of an exchange, after that exchange's Directory."""

    key: int
    exchange: int
    section: int


class GetSections(Message):
    """On a data link. Answered by one Blob: this section of each block, end to end."""

    section: int
    blocks: Blocks
    holder: str = ""  # the address that the scheduler should pass this on to
    checked: bool = False  # by the holder too, as the asker has had bytes that were wrong
