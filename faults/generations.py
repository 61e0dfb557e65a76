"""Follows each result's generations through the wire record."""

from __future__ import annotations

import math
from collections.abc import Iterator

from faults.plan import FORGETTING
from faults.record import Record, Said, Violation
from slackwater.protocol import clients, workers

DESTROYING = ("kill", "vanish", "abandon", "damage-spill")  # the faults that take a worker's copies


def check_undone(record: Record) -> Iterator[Violation]:
    """What a client fetches is the generation that it was told had finished."""
    if any(each.fault.kind in FORGETTING for each in record.injected):
        return
    made: dict[int, set[int]] = {}  # the checksums reported so far, by key
    meanings: dict[int, int] = {}  # by checksum
    told: dict[tuple[str, int], set[int]] = {}  # those, as a client heard of the finish
    for said in record.said:
        peer = said.link.peer
        match message := said.message:
            case workers.Done():
                made.setdefault(message.key, set()).add(message.checksum)
                meanings[message.checksum] = message.meaning or message.checksum
            case workers.Register():
                for held in message.inventory:
                    made.setdefault(held.key, set()).add(held.checksum)
            case clients.Finished() if said.passed < math.inf:
                for key in made.keys() & message.keys:
                    told.setdefault((peer, key), made[key].copy())
            case clients.Unseen():  # its program never knew
                for key in message.keys:
                    told.pop((peer, key), None)
            case clients.Collected():
                for value in message.values:
                    known = told.get((peer, value.key), {value.checksum})
                    if value.checksum in known or not known <= meanings.keys():
                        continue
                    if meanings.get(value.checksum) not in map(meanings.get, known):
                        text = f"key {value.key} changed after {peer} was told it had finished"
                        yield Violation("undone", f"{text}, by {record.when(said.at)}")


def could_return(record: Record, key: int, until: float) -> str:
    """A worker that had this result when it was last run again, and kept it until then."""
    copies: dict[str, Said] = {}  # the report of each, by worker
    at_last_run: dict[str, Said] = {}
    first = 0
    for said in record.said:
        if said.at > until:
            break
        name, was_heard = said.link.peer, said.passed < said.link.ended
        match message := said.message:
            case workers.Done() | workers.Fetched() if message.key == key and was_heard:
                first = first or message.checksum
                if message.checksum == first:
                    copies[name] = said
            case workers.Register() if was_heard:
                if not any((h.key, h.checksum) == (key, first) for h in message.inventory):
                    copies.pop(name, None)
            case workers.Damaged() if message.key == key:
                copies.pop(name, None)
            case workers.Free() if any(each == key for each, _ in message.copies):
                copies.pop(name, None)
            case workers.Run() if message.key == key:
                at_last_run = copies.copy()
    for name, report in at_last_run.items():
        if not any(
            each.fault.kind in DESTROYING
            and each.fault.victim == name
            and (each.overlaps(report.at, until) or each.fault.kind == "abandon")
            for each in record.injected
        ):
            return name
    return ""
