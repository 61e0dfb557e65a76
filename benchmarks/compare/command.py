"""`python -m benchmarks.compare`: the same workloads on Slackwater and on its peers."""

from __future__ import annotations

import argparse
import os
import signal
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import fields, replace
from importlib.metadata import distributions
from importlib.util import find_spec
from pathlib import Path

from rich.console import Console

from benchmarks.compare import report
from benchmarks.compare.answers import expected_answer
from benchmarks.compare.catalogue import GROUPS, SYNTHETIC, TPCH, WORKLOADS, workload_class
from benchmarks.compare.report import Run
from benchmarks.compare.systems import SYSTEMS, USUAL_SYSTEMS
from benchmarks.compare.trial import Conditions, run_floor, run_trial
from slackwater.bench.options import check_memory, cluster_parser, number
from slackwater.bench.workload import Size
from slackwater.cli import BAD_SETUP, INTERRUPTED
from slackwater.config.settings import SettingError
from slackwater.deploy import machine
from slackwater.deploy.sources import unknown

FURTHER_PACKAGES = {"anomalies": "xarray", "climatology": "xarray", "forest": "sklearn"}
FURTHER_PACKAGES |= dict.fromkeys(
    ["sparse-text", "grid-search", "predict", "components"], "sklearn"
)
SHOWN_ANSWER = 60  # characters


def main(argv: Sequence[str]) -> int:
    """Returns 1 if any run gave no answer or a wrong one, or Slackwater passed its cap."""
    options = parse(argv)
    names = chosen("workload", options.names or ["nightly"], WORKLOADS, GROUPS)
    systems = chosen("system", [options.systems], SYSTEMS, {})
    if options.address and (len(systems) > 1 or options.nodes is None):
        raise SettingError("--address needs --nodes, and only the one system that runs there")
    if options.address and "hot-keys" in names:
        raise SettingError("hot-keys measures its nodes from outside, so it can't use --address")
    check_packages(names, systems, options)
    _check_files(options)
    sizes = {name: size_of(name, options) for name in names}
    conditions = Conditions(
        options.timeout, options.spill_dir, options.log, options.address, options.cores
    )
    machine.raise_file_limit()

    console = Console(markup=False, highlight=False)
    progress = Console(markup=False, highlight=False, stderr=True, soft_wrap=True)
    runs: list[Run] = []
    for name, size in sizes.items():
        for run in compare(name, size, systems, options.repeats, conditions):
            progress.print(report.line(run))
            runs.append(run)
            if options.json:
                report.write_json(runs, options.json)
        console.print(report.table([run for run in runs if run.workload == name]))
    if len(sizes) > 1:
        console.print(report.summary(runs))
    if options.address:
        console.print("Median (range). Figures other than seconds are the cluster's own.")
    else:
        console.print("Median (range). Bytes sent are all of this machine's loopback traffic.")
    if options.plot:
        report.write_plot(runs, options.plot)
    return int(any(map(failed, runs)))


def run_as_program(main: Callable[[Sequence[str]], int]) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)  # ignored in a background job
    try:
        sys.exit(main(sys.argv[1:]))
    except KeyboardInterrupt:
        sys.exit(INTERRUPTED)
    except (SettingError, OSError) as error:
        print(error, file=sys.stderr)
        sys.exit(BAD_SETUP)


def compare(
    name: str, size: Size, systems: list[str], repeats: int, conditions: Conditions
) -> Iterator[Run]:
    alone = bounds(name, size, conditions)
    if alone.error or not repeats:
        yield alone
        return
    if not workload_class(name).caps_dask:
        systems = [*dict.fromkeys("dask-unlimited" if s == "dask" else s for s in systems)]
    for system in systems * repeats:  # in turn, so that a noisy minute falls on them all
        run = checked_run(name, size, system, conditions)
        for figure, least in alone.figures.items():  # a pace may set a higher floor
            run.figures[figure] = max(least, run.figures.get(figure, 0))
        yield run


def bounds(name: str, size: Size, conditions: Conditions) -> Run:
    """The answer and the floor."""
    expected, floor = expected_answer(name, size, conditions), run_floor(name, size, conditions)
    return Run(
        name, "no cluster", size, floor.figures, expected.error or floor.error, expected.answer
    )


def checked_run(name: str, size: Size, system: str, conditions: Conditions) -> Run:
    expected = expected_answer(name, size, conditions)
    result = expected if expected.error else run_trial(name, size, system, conditions)
    if not result.error and not workload_class(name)(size).agrees(result.answer, expected.answer):
        answers = (each.answer[:SHOWN_ANSWER] for each in (result, expected))
        result.error = "wrong answer: {}, not {}".format(*answers)
    return Run(name, system, size, result.figures, result.error, result.answer)


def failed(run: Run) -> bool:
    return bool(run.error or (run.system == "slackwater" and run.figures.get("nodes over cap")))


def parse(argv: Sequence[str]) -> argparse.Namespace:
    parser = cluster_parser(
        "python -m benchmarks.compare", "Compare with Dask and Frisky.", "the workload's own"
    )
    add, count = parser.add_argument, number(int, 1)
    names = [
        *(name for name in WORKLOADS if name not in TPCH),
        f"tpch-1 to tpch-{len(TPCH)}",
        *GROUPS,
    ]
    add("names", nargs="*", metavar="NAME", help=", ".join(names))
    add("--systems", metavar="LIST", help=f"of {', '.join(SYSTEMS)} (default: {USUAL_SYSTEMS})")
    add("--address", default="", metavar="URL", help="a cluster started in this checkout")
    add("--cores", type=count, default=0, metavar="N", help="that its workers have, for the floor")
    add("--slots", type=count, metavar="N", help="tasks that each node runs at once")
    add("--cap-mib", type=number(int, 128), metavar="MIB", help="each node's memory cap")
    runs = "runs of each (default: 3); 0 only works out the answer and the floor"
    add("--repeats", type=number(int, 0), default=3, metavar="N", help=runs)
    add("--scale", type=number(float, 0.001), metavar="X", help="of the work; TPC-H's scale factor")
    add("--pace-ms", type=number(float, 0), metavar="MS", help="least time that a task takes")
    add("--part-mib", type=count, metavar="MIB", help="size of a partition")
    add("--keep-mib", type=count, metavar="MIB", help="results or input for each node")
    add("--clients", type=number(int, 0), metavar="N", help="further users in fairness")
    add("--busy-clients", type=number(int, 0), metavar="N", help="of one greedy user in fairness")
    kept = f"keeps the expected answers and TPC-H's files (default: {Size.data})"
    add("--data", type=os.path.abspath, default=Size.data, metavar="DIR", help=kept)
    add("--timeout", type=number(float, 1), default=Conditions.timeout, metavar="SECONDS")
    add("--json", type=Path, metavar="FILE", help="write every run's figures")
    add("--plot", type=Path, metavar="FILE", help="draw them, as .png, .svg or .pdf")
    add("--log", type=Path, metavar="FILE", help="append the clusters' own output")
    options = parser.parse_args(argv)
    options.pace = None if options.pace_ms is None else options.pace_ms / 1000
    if options.systems is None:
        options.systems = "slackwater" if options.address else USUAL_SYSTEMS
    return options


def chosen(
    what: str, texts: list[str], known: Mapping[str, object], groups: Mapping[str, list[str]]
) -> list[str]:
    names: list[str] = []
    for word in " ".join(texts).lower().replace(",", " ").replace("_", "-").split():
        if word not in known and word not in groups:
            raise unknown(what, word, [*known, *groups])
        names += groups.get(word, [word])
    if not names:
        raise SettingError(f"name a {what}: {', '.join(known)}")
    return [*dict.fromkeys(names)]


def check_packages(names: list[str], systems: list[str], options: argparse.Namespace) -> None:
    needed = {SYSTEMS[system].package for system in systems}
    needed |= {"pandas", "pyarrow"} if set(names) - SYNTHETIC.keys() else set()
    needed |= {FURTHER_PACKAGES[name] for name in names if name in FURTHER_PACKAGES}
    needed |= {"matplotlib"} if options.plot else set()
    missing = sorted(package for package in needed if not find_spec(package))
    if any(name.startswith("tpch") for name in names) and not any(
        distributions(name="tpchgen-cli")
    ):
        missing.append("tpchgen-cli")
    if missing:
        raise SettingError(f"this needs {', '.join(missing)}: pip install '.[bench]'")


def _check_files(options: argparse.Namespace) -> None:
    """Now, rather than after the runs."""
    if options.plot and options.plot.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise SettingError(f"--plot must end in .png, .svg or .pdf, not {options.plot.name!r}")
    for path in filter(None, (options.json, options.plot, options.log)):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.open("ab").close()


def size_of(name: str, options: argparse.Namespace) -> Size:
    kind = workload_class(name)
    given = {field.name: getattr(options, field.name) for field in fields(Size)}
    size = replace(kind.default_size, **{k: v for k, v in given.items() if v is not None})
    if options.repeats and not options.address:
        check_memory(name, size.nodes, kind(size).memory_limit)
    return size
