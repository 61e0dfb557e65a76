"""The dashboard's port and certificate, kept in the state folder.

An open page and Prometheus then find a restarted scheduler where it was, and still trust it.
"""

from __future__ import annotations

import contextlib
import os
import ssl
from pathlib import Path

from slackwater.net.certificate import make_certificate
from slackwater.net.tls import Certificate


class SavedEndpoint:
    """What can't be read is replaced, which costs a viewer only a reload."""

    def __init__(self, state_dir: str, schedulers_port: int = 0) -> None:
        self._schedulers_port = schedulers_port
        self._port = Path(state_dir, "dashboard-port")
        self._certificate = Path(state_dir, "dashboard.pem")

    def last_port(self) -> int:
        """0 if there is none, or the scheduler is about to listen on it."""
        with contextlib.suppress(OSError, ValueError):
            if (port := int(self._port.read_bytes()) % 65536) != self._schedulers_port:
                return port
        return 0

    def save_port(self, port: int) -> None:
        _write(self._port, b"%d\n" % port)

    def certificate(self) -> Certificate:
        with contextlib.suppress(OSError, ValueError, ssl.SSLError):
            return Certificate(self._certificate.read_bytes())
        _write(self._certificate, pem := make_certificate())
        return Certificate(pem)


def _write(path: Path, content: bytes) -> None:
    with contextlib.suppress(OSError):
        path.unlink(missing_ok=True)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(content)
