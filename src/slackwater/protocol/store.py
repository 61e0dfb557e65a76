"""The store: a bucket or a shared folder that outlasts workers. See docs/guides/store.md."""

from __future__ import annotations

from slackwater.protocol.base import Message, Record

IN_STORE = "store:"  # followed by an object's name, in place of a holder's address
COPY_GONE = "the copy has gone"  # a Deposited's error that is no fault of the store's


class Object(Record):
    """One result's bytes in the store. No name is ever used for other bytes."""

    name: str
    key: int
    size: int
    checksum: int


class Stamp(Record):
    """How far a state folder has come."""

    folder: int
    value: int


class Range(Record):
    object: Object
    start: int
    size: int


class Errand(Record):
    """For a porter: to write, read, check or delete an object, or "read" some ranges; to "stamp"
    the store or "compare" with its stamp; or to "load" its library, or "create" or "prepare" its
    folder, both of which try every right that it needs."""

    verb: str
    object: Object | None = None
    stamp: Stamp | None = None
    part: int = 0  # the process takes an object one part to an errand
    ranges: list[Range] = []


class UseStore(Message):
    """Follows a worker's welcome."""

    url: str
    porter_bytes: int  # what the store's library took in the scheduler's own porter


class Deposit(Message):
    """Asks a holder to vouch for an object by reading it, after writing it if need be."""

    number: int
    object: Object
    may_be_there: bool


class Deposited(Message):
    number: int
    name: str
    error: str = ""  # with none, the object has just been read whole


class Proxy(Message):
    """Has a worker serve these blocks' sections too, from the store. With none, it forgets all."""

    exchange: int
    objects: list[Object]


class Unserved(Message):
    """A proxy could not read these blocks, or found them damaged."""

    keys: list[int]
    error: str
