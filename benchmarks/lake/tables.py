"""Says where a recorded night's time went, as Markdown.

python -m benchmarks.lake.tables RECORD
"""

from __future__ import annotations

import gzip
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from benchmarks.lake.meters import Reading

GIB = 2**30
DOING = ["running", "copies", "disk", "memory", "starting"]
PHASES = "Read, merge and keep", "Group and fit", "Score and write"
FETCH, COUNTED = ("source", "held"), ("source", "complaint", "lost")


class Night:
    def __init__(self, record: dict[str, Any]) -> None:
        self.record, self.options, began = record, record["options"], record["began"]
        self.machines = record["machines"]
        self.seconds = max(record["marks"].values()) - began
        slots = pd.DataFrame(record["slots"], columns=["who", "job", "group", "a", "b", *DOING])
        self.slots = slots.assign(a=slots.a - began, b=slots.b - began)
        if len(self.machines) > 1:  # on one, each worker stands for a machine
            self.slots["who"] = [name.partition("/")[0] for name in slots.who]

    def used(self, readings: list[list[float]], start: float, end: float) -> Reading:
        columns = np.array(readings).T
        at = np.array([start, end]) + self.record["began"]
        return Reading(*(np.ptp(np.interp(at, columns[0], column)) for column in columns))

    def summary(self) -> Iterator[str]:
        record, options, machines = self.record, self.options, self.machines.values()
        workers, totals = len(machines) * options["workers"], record["totals"]
        over = max(record["kept_bytes"] - workers * (options["cap_mib"] << 20), 0)
        computing = options["files"] / sum(each["files_a_second"] for each in machines)
        spilling = over / sum(each["disk_rate"] for each in machines)
        yield (
            f"{self.seconds:.1f} s, {'right' if record['is_right'] else 'WRONG'}. The limit is "
            f"{max(computing, spilling):.1f} s: {computing:.1f} to compute, and meanwhile "
            f"{spilling:.1f} to spill. {workers} workers on "
            f"{sum(each['cores'] for each in machines)} cores read {options['files']} files of "
            f"{record['input_bytes'] / GIB:.0f} GiB, kept {record['kept_bytes'] / GIB:.0f} GiB, "
            f"spilled {totals['bytes_spilled'] / GIB:.0f}, copied "
            f"{totals['bytes_copied'] / GIB:.0f} and shuffled {totals['bytes_exchanged'] / GIB:.0f}"
            f". Peak {max(each['peak'] for each in machines) >> 20} of {options['cap_mib']} MiB. "
            f"Workers lost: {totals['workers_lost']}. "
            f"Longest stall {record['longest_stall']:.1f} s."
        )
        marks = (f"{name} at {at - record['began']:.1f}" for name, at in record["marks"].items())
        yield f"The script: {', '.join(marks)}."

    def phases(self) -> Iterator[dict[str, str]]:
        """A phase's shares are of the time from the 90% of the one before to its own."""
        yield {"Phase": "Until the first task"} | self.shares(0, start := self.slots.a.min())
        slots = self.slots[self.slots.job >= 0]
        fitted = self.record["marks"].get("fitted", np.inf) - self.record["began"]
        # A file that is read again after the fit is read for the scores.
        jobs = slots.groupby(slots.job.where(slots.a < fitted, slots.job.max()))
        for name, (_, job) in zip(PHASES, jobs, strict=False):
            ends = job.groupby("who").b.max()
            most = max(ends.quantile(0.9), start + 0.01)
            yield {"Phase": name} | _ends(ends) | self.shares(start, most) | self.last(job, ends)
            start = most

    def shares(self, start: float, end: float) -> dict[str, str]:
        slots, span, machines = self.slots, end - start, self.machines.values()
        overlap = (slots.b.clip(start, end) - slots.a.clip(start, end)) / (slots.b - slots.a + 1e-9)
        count = len(machines) * self.options["workers"] * self.options["slots"]
        doing = slots[DOING].mul(overlap, axis=0).sum() / (count * span)
        doing["no task"] = 1 - doing.sum()  # a task that lends its slot still counts as running
        used = Reading(*np.sum([self.used(each["readings"], start, end) for each in machines], 0))
        cores = sum(each["cores"] for each in machines) * span
        head = self.used(self.record["head"], start, end)
        return {
            "Shares from, to": f"{start:.1f}, {end:.1f}",
            "Slots": ", ".join(f"{name} {it:.0%}" for name, it in doing.items() if it >= 0.005),
            "Cores": f"workers {used.watched / cores:.0%}, bucket {used.other / cores:.0%}, "
            f"stolen {used.stolen / cores:.0%}, "
            f"idle {max(1 - (used.busy + used.stolen) / cores, 0):.0%}",
            "Disks busy": f"{used.disk_busy / len(machines) / span:.0%}",
            "MB/s sent a machine": f"{used.sent_bytes / len(machines) / span / 1e6:.0f}",
            "Scheduler, client": f"{head.watched / span:.0%}, {head.other / span:.0%}",
        }

    def last(self, job: pd.DataFrame, ends: pd.Series) -> dict[str, str]:
        """Compares the last tenth of the machines with all."""
        late, spent = ends.index[ends > ends.quantile(0.9)], job.groupby("who")[DOING].sum()
        if late.empty:
            return {}
        more = spent.loc[late].mean() - spent.mean()
        told = [f"{name} {seconds:+.1f}" for name, seconds in more.items() if abs(seconds) >= 0.05]
        rates = pd.Series({name: each["files_a_second"] for name, each in self.machines.items()})
        if len(rates) > 1:
            told.append(f"cores {rates[late].mean() / rates.mean():.2f} times as fast")
        return {"The last tenth, slot-seconds more": ", ".join(told)}

    def groups(self) -> Iterator[dict[str, str]]:
        groups = self.slots[self.slots.job >= 0].groupby(["job", "group"])
        for (_, name), group in sorted(groups, key=lambda each: each[1].b.max()):
            ends = group.groupby("who").b.max()
            spent = {name: f"{seconds:.0f}" for name, seconds in group[DOING].sum().items()}
            where = {"Machines": str(len(ends)), "First": f"{group.a.min():.1f}"}
            yield {"Tasks": name[:40]} | where | _ends(ends) | spent

    def broadcasts(self) -> Iterator[dict[str, str]]:
        columns = ["at", "event", "result", "size", "worker", "sender"]
        events = pd.DataFrame(self.record.get("copies", []), columns=columns)
        events["at"] -= self.record["began"]
        for (name, size), own in events.groupby(["result", "size"]):
            counts = own.event.value_counts()
            asked, held = (own[own.event == e].groupby("worker")["at"].min() for e in FETCH)
            if asked.empty or held.empty:
                continue
            times = asked.quantile([0, 0.5, 1])
            yield (
                {"Hot result": f"{name[:40]}, {size >> 20} MiB", "Workers": str(len(held))}
                | {"First, half, last asked": ", ".join(f"{each:.1f}" for each in times)}
                | _ends(held)
                | {"Sources, complaints, drops": ", ".join(str(counts.get(e, 0)) for e in COUNTED)}
            )


def _ends(ends: pd.Series) -> dict[str, str]:
    return {"Half, 90%, last": ", ".join(f"{each:.1f}" for each in ends.quantile([0.5, 0.9, 1]))}


def _table(rows: list[dict[str, str]]) -> str:
    names = list(dict.fromkeys([*max(rows, key=len), *(name for row in rows for name in row)]))
    lines = [names, ["---"] * len(names), *([row.get(name, "") for name in names] for row in rows)]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def describe(record: dict[str, Any]) -> str:
    night = Night(record)
    tables = (night.phases(), night.groups(), night.broadcasts()) if record["slots"] else ()
    return "\n\n".join([*night.summary(), *map(_table, filter(None, map(list, tables)))])


if __name__ == "__main__":
    print(describe(json.loads(gzip.decompress(Path(sys.argv[1]).read_bytes()))))
