"""A scheduler's token and port, which can be settled before it has started."""

from __future__ import annotations

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path

from slackwater.net.interfaces import listening_host
from slackwater.net.listener import where_to_bind
from slackwater.net.tokens import new_token, write_privately
from slackwater.runtime import StartError
from slackwater.runtime.serving import cannot_listen


def kept_token(state_dir: str) -> str:
    """A token of the scheduler's own making, which stays the same across its restarts."""
    path = Path(state_dir, "token")
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+") as file:
            facts = os.fstat(file.fileno())
            if facts.st_uid != os.geteuid() or facts.st_mode & 0o077:
                raise StartError(f"{path} must be readable by this user only; delete it")
            token = file.read().strip()
            if not token:
                token = new_token()
                print(token, file=file, flush=True)
                os.fsync(file.fileno())
    except OSError as error:
        raise StartError(f"can't use the state folder {state_dir}: {error.strerror}") from None
    return token


def keep_token(state_dir: str, token: str) -> None:
    """After a change. The journal has it too, so a failure loses nothing."""
    with contextlib.suppress(OSError):
        write_privately(Path(state_dir, "token"), f"{token}\n")


@contextlib.contextmanager
def reserved_port(host: str, port: int) -> Iterator[int]:
    """That port, or a free one for 0. A server that names it can listen on it, but the kernel gives
    it to no one else, and refuses connections until then."""
    host = listening_host(host)
    with contextlib.ExitStack() as stack:
        try:
            family, address = where_to_bind(host, port)
            holder = stack.enter_context(socket.socket(family))
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            holder.bind(address)
        except OSError as error:
            raise cannot_listen(host, port, error) from None
        yield holder.getsockname()[1]
