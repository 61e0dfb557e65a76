"""What a worker's state machine asks of its task processes."""

from __future__ import annotations

from msgspec import Struct

from slackwater.protocol.memory import ToGate
from slackwater.protocol.slots import ToSlot


class Tell(Struct, gc=False):
    slot: int
    message: ToSlot | ToGate


class Start(Struct, gc=False):
    """Start a process, which has this number from now on. Report Idle when it is up."""

    slot: int
    parent: int | None = None  # to fork, once it has carried out its earlier orders


class End(Struct, gc=False):
    """Kill a process and its tasks' children. Report nothing more of it but Ended."""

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


SlotEffect = Tell | Start | End | Interrupt | Install | Uninstall
