"""Lets a test see that a run has begun, and that its process has ended."""

import os
from pathlib import Path


def note_process(path):
    """Called in the task."""
    draft = Path(f"{path}.{os.getpid()}")
    draft.write_text(str(os.getpid()))
    draft.rename(path)


def has_ended(path):
    """Whether the process that was noted there has."""
    if not path.exists():
        return False
    try:
        return ") Z " in Path(f"/proc/{path.read_text()}/stat").read_text()
    except OSError:
        return True
