"""Tells whether a task has looked at anything that its name in the cache does not cover."""
