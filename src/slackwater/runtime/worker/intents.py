"""Passes task processes' write intents to the scheduler, and its answers back."""

from __future__ import annotations

from collections.abc import Callable

from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.runtime.worker.processes import TaskProcess


class Intents:
    def __init__(self, send: Callable[[Intent], None]) -> None:
        self._send = send
        self._waiting: dict[TaskProcess, Intent] = {}

    def ask(self, process: TaskProcess, intent: Intent) -> None:
        self._waiting[process] = intent
        self._send(intent)

    def ask_again(self) -> None:
        """On a new link."""
        for intent in self._waiting.values():
            self._send(intent)

    def answered(self, answer: IntentRecorded) -> None:
        for process in [each for each, asked in self._waiting.items() if asked == answer.intent]:
            del self._waiting[process]
            if process.is_up:
                process.tell(answer)
