"""Moved to core.state."""

from slackwater.core.state.records import *  # noqa: F403
