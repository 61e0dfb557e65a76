"""Moved."""

from slackwater.core.state.users import User, Users

__all__ = ["User", "Users"]
