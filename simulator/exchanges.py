"""Describes exchanges, as a client plans them."""

from __future__ import annotations

from collections.abc import Sequence

from msgspec.structs import replace

from simulator.client import Client
from simulator.work import Habits, Task
from slackwater.config.limits import INLINE_BYTES
from slackwater.exchange.blocks import GATHERED_HEAD


def block(
    client: Client,
    inputs: Sequence[Task],
    size: int,
    sections: int,
    seconds: float = 0.01,
    habits: Habits | None = None,
    group: str = "divide",
) -> Task:
    """A task whose result is divided evenly into sections."""
    habits = replace(habits or Habits(), sections=sections)
    return client.task(group, inputs, max(size, INLINE_BYTES + 1), seconds, habits)


def exchange(client: Client, blocks: Sequence[Task], sections: Sequence[int]) -> Task:
    """Submit this task, and give its `parts` to others as inputs. It is the first of them."""
    size = GATHERED_HEAD + sum(each.size for each in blocks) // blocks[0].habits.sections
    parts = [client.task("exchange", blocks, size) for _ in sections]
    client.world.work.add_exchange(parts, list(sections))
    return parts[0]
