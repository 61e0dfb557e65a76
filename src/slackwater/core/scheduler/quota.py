"""How much of the state folder's disk a user may take."""

from __future__ import annotations

from slackwater.config.limits import MIB

RESERVED_BYTES = 8 * MIB  # for the journal's log, and for what it records of accepted work
