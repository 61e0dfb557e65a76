"""The link on which a scheduler gives an operator a copy of its state folder, one message a frame.

It sends the Rows of one moment, then the literals, and then Whole. Rejected may come at any point.
"""

from __future__ import annotations

from slackwater.protocol.base import Message, Ping, Rejected
from slackwater.protocol.standby import Rows
from slackwater.protocol.transfers import Put

RESTORED_FILE = "restored"  # in the state folder: see docs/guides/backups.md
SMALL_FILES = ("token", "dashboard.pem", "dashboard-port")


class Whole(Message):
    """All has been sent."""

    files: dict[str, bytes]  # those of SMALL_FILES that the folder has


ToBackup = Rows | Put | Whole | Rejected | Ping
