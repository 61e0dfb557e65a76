"""Runs the rows of docs/benchmarks.md, and prints its table: `python -m benchmarks.table`.

Each run is added to a file as it ends, and the table is made from all that the file holds. So the
rows and systems can be run in several goes.
"""

from __future__ import annotations

import argparse
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import median

import msgspec

from benchmarks.compare import command, report
from benchmarks.compare.catalogue import workload_class
from benchmarks.compare.report import FLOOR, Run
from benchmarks.compare.trial import Conditions
from slackwater.bench.options import number
from slackwater.bench.workload import Size
from slackwater.cli.parser import Parser
from slackwater.deploy import machine


@dataclass(frozen=True)
class Row:
    title: str
    arguments: str  # of `python -m benchmarks.compare`
    dask: str = "dask"
    limit: int = 120  # seconds for a peer, from its cluster's start
    frisky: bool = True  # has the calls that the job makes


FEW = "--part-mib 4 --keep-mib 5"
UNLIMITED = "dask-unlimited"
ROWS = {
    "The nightly graph": {
        "nightly": Row("64 nodes of 256 MiB", "nightly --nodes 64", UNLIMITED, 240),
        "nightly-4": Row(
            "4 workers of 8 slots and 4 GiB",
            "nightly --nodes 4 --slots 8 --cap-mib 4096 --keep-mib 4800",
            UNLIMITED,
            240,
        ),
        "fairness": Row(
            "Small jobs beside it, among 600 users: 95th percentile",
            "fairness --scale 0.1 --clients 600",
            UNLIMITED,
        ),
    },
    "8 workers of 4 slots and 2 GiB": {
        "sessions": Row("Dataframe night, 24 GiB kept", "sessions"),
        "anomalies": Row("xarray night, 24 GiB kept", "anomalies"),
        "blocks": Row("Array of 32,768 small blocks", "blocks"),
        "join": Row("Join of 22.5 GiB", "join"),
        "transpose": Row("Rechunk of 20 GiB", "transpose"),
        "small-join": Row("Join of 10 partitions", f"join {FEW}"),
        "small-sort": Row("Sort of 10 partitions", f"large-sort {FEW}"),
        "tpch": Row("TPC-H at scale 10, all 22 queries, caps of 4 GiB", "tpch-suite", limit=240),
    },
    "Hot values": {
        "broadcast": Row("Array of 1 GiB, to 8 workers of 4 slots", "broadcast"),
        "lookup": Row("Dict of 2 GiB, on a worker of 8 slots", "lookup"),
        "scoring": Row("Scoring in pure Python, likewise", "scoring"),
        "records": Row("Nested dataclasses, likewise", "records"),
    },
    "4 nodes of one slot and 512 MiB": {
        "cumsum": Row("Cumulative sum of 6 GiB", "cumsum"),
        "overlap": Row("Stencil over 4.5 GiB", "overlap"),
    },
    "The cost of a call": {
        "latency": Row("One task, submit to result, ms", "latency"),
        "tiny-tasks": Row("`map` of 100,000 empty tasks", "tiny-tasks"),
        "scatter": Row("`scatter` of 1,000 values of 200 KB", "scatter"),
        "queueing": Row("A lock around a `put` and a `get`, ms", "queueing", frisky=False),
        "nested": Row("A cluster's first nested job, `fib(5)`", "nested", frisky=False),
    },
}
BY_NAME = {name: row for group in ROWS.values() for name, row in group.items()}
COLUMNS = {"slackwater": "Slackwater", "dask": "Dask", "frisky": "Frisky"}
FLOOR_COLUMN = "floor"


class Entry(msgspec.Struct):
    row: str
    column: str
    run: Run


def main(argv: Sequence[str]) -> int:
    """Returns 1 if Slackwater failed in any run. A peer's failure is only shown."""
    options = _parse(argv)
    names = command.chosen("row", options.rows or [*BY_NAME], BY_NAME, {})
    columns = command.chosen(
        "column", [options.columns], dict.fromkeys([FLOOR_COLUMN, *COLUMNS]), {}
    )
    machine.raise_file_limit()
    options.results.parent.mkdir(parents=True, exist_ok=True)
    with options.results.open("ab", buffering=0) as results:
        for name in names if options.repeats else ():
            for column, run in measure(BY_NAME[name], columns, options):
                print(f"{name}: {report.line(run)}", file=sys.stderr)
                results.write(msgspec.json.encode(Entry(name, column, run)) + b"\n")
    entries = msgspec.json.Decoder(Entry).decode_lines(options.results.read_bytes())
    print(markdown(entries))
    return int(any(command.failed(e.run) for e in entries if e.column == "slackwater"))


def measure(row: Row, columns: list[str], options: argparse.Namespace) -> Iterator[tuple[str, Run]]:
    """The peers run once, as they take longest."""
    given = command.parse([*row.arguments.split(), f"--data={options.data}"])
    (workload,) = given.names
    size = replace(command.size_of(workload, given), seed=options.seed)
    conditions = Conditions(spill_dir=options.spill_dir)
    for column in columns:
        system = row.dask if column == "dask" else column
        if column == FLOOR_COLUMN:
            yield column, command.bounds(workload, size, conditions)
        elif column != "frisky" or row.frisky:
            command.check_packages([workload], [system], given)
            ours = column == "slackwater"
            limited = conditions if ours else replace(conditions, timeout=row.limit)
            for _ in range(options.repeats if ours else 1):
                yield column, command.checked_run(workload, size, system, limited)


def markdown(entries: Sequence[Entry]) -> str:
    lines = [["Job", "Row", "Floor", *COLUMNS.values(), "Sent", "Written"], ["---"] * 8]
    for group, rows in ROWS.items():
        found = [_cells(name, [e for e in entries if e.row == name]) for name in rows]
        if any(found):
            lines += [[f"**{group}**", *[""] * 7], *filter(None, found)]
    return "\n".join(f"| {' | '.join(cells)} |".replace("  ", " ") for cells in lines)


def _cells(name: str, entries: list[Entry]) -> list[str]:
    if not entries:
        return []
    headline = workload_class(entries[0].run.workload).headline
    runs = {column: [e.run for e in entries if e.column == column] for column in COLUMNS}
    ours = report.values(runs["slackwater"], headline)
    cells = [_outcome(own, headline, median(ours or [0])) for own in runs.values()]
    floors = report.values((e.run for e in entries), FLOOR) if headline == "seconds" else []
    moved = (report.values(runs["slackwater"], f"{what} MiB") for what in ("sent", "written"))
    return [
        BY_NAME[name].title,
        f"`{name}`",
        report.spread([max(floors)]) if floors else "",
        *cells,
        *(f"{median(each) / 1024:.1f}" if each else "" for each in moved),
    ]


def _outcome(runs: list[Run], headline: str, to_beat: float) -> str:
    """In bold if it beats Slackwater, and marked if a node passed its cap."""
    failures = sorted({run.error.partition("\n")[0].partition(":")[0] for run in runs if run.error})
    if not (values := report.values(runs, headline)):
        return ", ".join(failures)
    text = report.spread(values).replace("\n", " ")
    text = f"**{text}**" if median(values) < to_beat else text
    over = any(report.values(runs, "nodes over cap"))
    return ", ".join([text + " †" * over, *failures])


def _parse(argv: Sequence[str]) -> argparse.Namespace:
    parser = Parser(prog="python -m benchmarks.table", description="Make the table of benchmarks.")
    add, columns = parser.add_argument, ",".join([FLOOR_COLUMN, *COLUMNS])
    add("rows", nargs="*", metavar="ROW", help=f"{', '.join(BY_NAME)} (default: all)")
    add("--columns", default=columns, metavar="LIST", help=f"(default: {columns})")
    repeats = "runs of Slackwater (default: 3); 0 runs nothing, and prints the table"
    add("--repeats", type=number(int, 0), default=3, metavar="N", help=repeats)
    add("--seed", type=number(int, 0, 2**32), default=1, metavar="N", help="chooses the data")
    add("--data", default=Size.data, metavar="DIR", help="keeps expected answers and input files")
    add("--spill-dir", default="", metavar="DIR", help="folder on a real disk to spill under")
    results = Path(Size.data, "table.jsonl")
    add("--results", type=Path, default=results, metavar="FILE", help=f"(default: {results})")
    return parser.parse_args(argv)


if __name__ == "__main__":
    command.run_as_program(main)
