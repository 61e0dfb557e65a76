"""Values and exceptions as bytes, for clients and task processes."""

from slackwater.serialization.exceptions import (
    RemoteError,
    describe_exception,
    exception_chain,
    pack_exception,
    unpack_exception,
)
from slackwater.serialization.values import (
    Bundle,
    Packed,
    Serialized,
    buffer_head,
    deserialize,
    dtype_code,
    fingerprint,
    is_plain_data,
    pickle_bytes,
    serialize,
)

__all__ = [
    "Bundle",
    "Packed",
    "RemoteError",
    "Serialized",
    "buffer_head",
    "describe_exception",
    "deserialize",
    "dtype_code",
    "exception_chain",
    "fingerprint",
    "is_plain_data",
    "pack_exception",
    "pickle_bytes",
    "serialize",
    "unpack_exception",
]
