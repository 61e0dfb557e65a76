"""Slackwater: a task-graph cluster built around an active memory manager."""

__version__ = "0.1.0"
