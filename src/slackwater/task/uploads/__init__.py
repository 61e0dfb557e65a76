"""Gives a task its own versions of uploaded files."""
