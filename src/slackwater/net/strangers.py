"""Tells dask.distributed and Slackwater apart, whichever of them is called."""

from __future__ import annotations

import socket
import struct
import time

from slackwater.net.addresses import parse_address

# A message of Dask's begins with its length, its number of frames, and the first one's length.
_DASK_HEADER = struct.Struct("<QQI")
# Dask takes this for the start of a message, so it raises nothing when no more comes.
QUESTION = struct.pack("<Q16s", 64, b"Is it Slackwater")
ANSWER = b"SLKW"
RETRY_SECONDS = 0.1


def is_dask(first_bytes: bytes) -> bool:
    length, frames, first = _DASK_HEADER.unpack_from(first_bytes)
    return bool(0 < frames <= 2 and first < length < 4096)


def is_slackwater(address: str, timeout: float) -> bool:
    """Asks whatever listens there, and waits up to `timeout` for something to."""
    deadline = time.monotonic() + timeout
    while (left := deadline - time.monotonic()) > 0:
        try:
            with socket.create_connection(parse_address(address), left) as link:
                link.sendall(QUESTION)
                return link.recv(len(ANSWER), socket.MSG_WAITALL) == ANSWER
        except OSError:
            time.sleep(RETRY_SECONDS)
    return False
