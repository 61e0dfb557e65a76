"""Where the cluster's token comes from: the environment, or a file only its user can read."""

from __future__ import annotations

import contextlib
import hmac
import os
import re
import secrets
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path

from slackwater.protocol.base import TASK_TICKET

TOKEN_VARIABLE = "SLACKWATER_TOKEN"
_USER_TOKEN = re.compile(r"user-([0-9a-f]{16})-[0-9a-f]{64}")


def new_token() -> str:
    return secrets.token_hex(32)


def new_ticket() -> int:
    return secrets.randbits(63) or 1


def user_token(cluster_token: str, ticket: int) -> str:
    """Any process with the cluster's token can check it, and it does not reveal that token."""
    key = cluster_token.encode(errors="surrogateescape")
    return f"user-{ticket:016x}-{hmac.new(key, b'user %d' % ticket, 'sha256').hexdigest()}"


def task_token(cluster_token: str, session: int) -> str:
    """For a client inside one of that session's tasks. It acts as that user, never as operator."""
    return user_token(cluster_token, TASK_TICKET + session)


def ticket_of(token: str) -> int:
    """The number that tells the scheduler whose token this is, or 0 if it is no user's."""
    match = _USER_TOKEN.fullmatch(token)
    return int(match[1], 16) if match else 0


def token_path(port: int) -> Path:
    # Ports belong to a machine, so not under a home folder, which machines may share. And not
    # under TMPDIR or XDG_RUNTIME_DIR, which differ between one user's shells, jobs and services.
    return Path(f"/tmp/slackwater-{os.geteuid()}", f"{port}.token")


def find_token(port: int) -> str | None:
    """Returns SLACKWATER_TOKEN, or else what this user's scheduler on `port` has published."""
    if token := os.environ.get(TOKEN_VARIABLE, "").strip():
        return token
    path = token_path(port)
    try:
        _check_private(path.parent)
        return path.read_text().strip() or None
    except OSError:
        return None


@contextlib.contextmanager
def published_token(port: int, token: str) -> Iterator[None]:
    """Lets this user's other processes on this machine find the token."""
    path = token_path(port)
    path.parent.mkdir(mode=0o700, exist_ok=True)
    _check_private(path.parent)
    descriptor, draft = tempfile.mkstemp(dir=path.parent)  # mode 0600
    with open(descriptor, "w") as file:
        file.write(token)
    os.replace(draft, path)
    try:
        yield
    finally:
        with contextlib.suppress(FileNotFoundError):
            if path.read_text() == token:  # or a later scheduler has the port by now
                path.unlink()


def _check_private(folder: Path) -> None:
    status = folder.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid() or status.st_mode & 0o077:
        raise PermissionError(f"{folder} must be a folder that only this user can use")
