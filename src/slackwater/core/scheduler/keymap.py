"""Moved to core.state."""

from slackwater.core.state.keymap import *  # noqa: F403
