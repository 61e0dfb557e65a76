"""Moved to core.state."""

from slackwater.core.state.cluster import *  # noqa: F403
