"""Values and exceptions as bytes, for clients and task processes."""

from slackwater.serialization.class_data import ClassChanged
from slackwater.serialization.exceptions import (
    RemoteError,
    describe_exception,
    exception_chain,
    pack_exception,
    unpack_exception,
)
from slackwater.serialization.fingerprints import fingerprint
from slackwater.serialization.meanings import FOLLOWS_FROM_INPUTS, meaning_of, serialize_result
from slackwater.serialization.storing import dtype_code
from slackwater.serialization.values import (
    Bundle,
    Packed,
    Serialized,
    Streamed,
    buffer_head,
    buffer_spans,
    deserialize,
    in_former_way,
    is_plain_data,
    pickle_bytes,
    serialize,
    streamed_bundle,
)

__all__ = [
    "FOLLOWS_FROM_INPUTS",
    "Bundle",
    "ClassChanged",
    "Packed",
    "RemoteError",
    "Serialized",
    "Streamed",
    "buffer_head",
    "buffer_spans",
    "describe_exception",
    "deserialize",
    "dtype_code",
    "exception_chain",
    "fingerprint",
    "in_former_way",
    "is_plain_data",
    "meaning_of",
    "pack_exception",
    "pickle_bytes",
    "serialize",
    "serialize_result",
    "streamed_bundle",
    "unpack_exception",
]
