"""Values and exceptions as bytes, for clients and task processes."""

from slackwater.serialization.exceptions import (
    RemoteError,
    describe_exception,
    exception_chain,
    pack_exception,
    unpack_exception,
)
from slackwater.serialization.values import (
    Serialized,
    deserialize,
    fingerprint,
    pickle_bytes,
    serialize,
)

__all__ = [
    "RemoteError",
    "Serialized",
    "describe_exception",
    "deserialize",
    "exception_chain",
    "fingerprint",
    "pack_exception",
    "pickle_bytes",
    "serialize",
    "unpack_exception",
]
