"""The public interface for writing a memory policy. See docs/memory.md."""

from slackwater.core.replicas.interface import (
    Add,
    Drop,
    Move,
    Node,
    Policy,
    Result,
    Suggestion,
    View,
)

__all__ = ["Add", "Drop", "Move", "Node", "Policy", "Result", "Suggestion", "View"]
