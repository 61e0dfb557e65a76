"""What a worker's state machine asks of its task processes."""

from __future__ import annotations

from msgspec import Struct

from slackwater.protocol.slots import ToSlot


class Tell(Struct, gc=False):
    slot: int
    message: ToSlot


class Respawn(Struct, gc=False):
    """Kill the slot's process tree, if any, and start another. Report Idle when it is up."""

    slot: int


class Interrupt(Struct, gc=False):
    """Raise an exception in the slot's task, so that it unwinds."""

    slot: int


class Install(Struct, gc=False):
    """Store an uploaded file, alone in a folder of that name."""

    folder: str
    name: str
    content: bytes


class Uninstall(Struct, gc=False):
    folder: str


SlotEffect = Tell | Respawn | Interrupt | Install | Uninstall
