"""Where the cluster's token comes from: the environment, or a file only its user can read."""

from __future__ import annotations

import contextlib
import os
import secrets
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path

from slackwater.protocol.tokens import user_token as user_token
from slackwater.system.portable import IS_LINUX

TOKEN_VARIABLE = "SLACKWATER_TOKEN"
hidden = ""  # what that variable had, in a process that has wiped it


def new_token() -> str:
    return secrets.token_hex(32)


def new_ticket() -> int:
    return secrets.randbits(63) or 1


def given_token() -> str:
    return os.environ.get(TOKEN_VARIABLE, hidden).strip()


def token_folder() -> Path:
    # Ports belong to a machine, so not under a home folder, which machines may share. And not
    # under TMPDIR or XDG_RUNTIME_DIR, which differ between one user's shells, jobs and services.
    return Path(f"/tmp/slackwater-{os.geteuid()}")


def token_path(port: int) -> Path:
    return token_folder() / f"{port}.token"


def find_token(port: int) -> str | None:
    """Returns SLACKWATER_TOKEN, or else what this user's scheduler on `port` has published."""
    if token := given_token():
        return token
    if not IS_LINUX:  # so no scheduler is here
        return None
    return read_secret(token_path(port))


def read_secret(path: Path) -> str | None:
    try:
        _check_private(path.parent)
        return path.read_text().strip() or None
    except OSError:
        return None


def write_secret(path: Path, text: str) -> None:
    path.parent.mkdir(mode=0o700, exist_ok=True)
    _check_private(path.parent)
    write_privately(path, text)


@contextlib.contextmanager
def published_token(port: int, token: str) -> Iterator[None]:
    """Lets this user's other processes on this machine find the token."""
    write_secret(path := token_path(port), token)
    try:
        yield
    finally:
        with contextlib.suppress(FileNotFoundError):
            if path.read_text() == token:  # or a later scheduler has the port by now
                path.unlink()


def write_privately(path: Path, text: str) -> None:
    """Only this user can read it, and it appears whole."""
    descriptor, draft = tempfile.mkstemp(dir=path.parent)  # mode 0600
    with open(descriptor, "w") as file:
        file.write(text)
    os.replace(draft, path)


def _check_private(folder: Path) -> None:
    status = folder.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid() or status.st_mode & 0o077:
        raise PermissionError(f"{folder} must be a folder that only this user can use")
