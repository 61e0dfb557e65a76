"""The public interface for writing a memory policy. See docs/reference/memory.md."""

from slackwater.core.replicas.exposure import Exposure
from slackwater.core.replicas.interface import (
    Add,
    Checkpoint,
    Drop,
    Move,
    Node,
    Policy,
    Result,
    Store,
    Suggestion,
    View,
)

__all__ = [
    "Add",
    "Checkpoint",
    "Drop",
    "Exposure",
    "Move",
    "Node",
    "Policy",
    "Result",
    "Store",
    "Suggestion",
    "View",
]
