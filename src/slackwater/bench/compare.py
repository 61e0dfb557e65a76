"""`slackwater bench`: the same workloads on Slackwater and on dask.distributed, side by side."""

from __future__ import annotations

import argparse
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import fields, replace
from importlib.util import find_spec
from pathlib import Path

from rich.console import Console

from slackwater.bench import report
from slackwater.bench.catalogue import REALISTIC, WORKLOADS, workload_class
from slackwater.bench.options import check_memory, cluster_parser, number
from slackwater.bench.report import Run
from slackwater.bench.systems import SYSTEMS
from slackwater.bench.trial import Conditions, run_reference, run_trial
from slackwater.bench.workload import Size
from slackwater.config.settings import SettingError
from slackwater.deploy import machine
from slackwater.deploy.sources import unknown

GROUPS = {"realistic": [*REALISTIC], "all": [*WORKLOADS]}


def main(argv: Sequence[str]) -> int:
    """Returns 1 if any run gave no answer or a wrong one, or Slackwater passed its cap."""
    options = _parse(argv)
    names = _chosen("workload", options.names or ["nightly"], WORKLOADS, GROUPS)
    systems = _chosen("system", [options.systems], SYSTEMS, {})
    _check_packages(names, systems, options)
    _check_files(options)
    sizes = {name: _size(name, options) for name in names}
    conditions = Conditions(options.timeout, options.spill_dir, options.log)
    machine.raise_file_limit()

    console = Console(markup=False, highlight=False)
    progress = Console(markup=False, highlight=False, stderr=True, soft_wrap=True)
    runs: list[Run] = []
    for name, size in sizes.items():
        for run in _compare(name, size, systems, options.repeats, conditions):
            progress.print(
                f"{name} on {run.system}:", run.error or f"{run.figures['seconds']:.2f} s"
            )
            runs.append(run)
            if options.json:
                report.write_json(runs, options.json)
        console.print(report.table([run for run in runs if run.workload == name]))
    console.print("Median (range). Bytes sent are all of this machine's loopback traffic.")
    if options.plot:
        report.write_plot(runs, options.plot)
    return int(any(map(_failed, runs)))


def _compare(
    name: str, size: Size, systems: list[str], repeats: int, conditions: Conditions
) -> Iterator[Run]:
    expected = run_reference(name, size, conditions)
    if expected.error:
        yield Run(name, "one machine", size, {}, expected.error)
        return
    if not workload_class(name).caps_dask:
        systems = [*dict.fromkeys("dask-unlimited" if s == "dask" else s for s in systems)]
    for system in systems * repeats:  # in turn, so that a noisy minute falls on them all
        result = run_trial(name, size, system, conditions)
        if not result.error and result.answer != expected.answer:
            result.error = f"wrong answer: {result.answer}, not {expected.answer}"
        yield Run(name, system, size, result.figures | expected.figures, result.error)


def _failed(run: Run) -> bool:
    return bool(run.error or (run.system == "slackwater" and run.figures["nodes over cap"]))


def _parse(argv: Sequence[str]) -> argparse.Namespace:
    parser = cluster_parser("bench", "Compare with dask.distributed.", "the workload's own")
    add, count = parser.add_argument, number(int, 1)
    add("names", nargs="*", metavar="NAME", help=f"{', '.join([*WORKLOADS, *GROUPS])}")
    add("--systems", default=",".join(SYSTEMS), metavar="LIST", help="(default: %(default)s)")
    add("--repeats", type=count, default=3, metavar="N", help="runs of each (default: 3)")
    add("--scale", type=number(float, 0.001), metavar="X", help="multiplies each node's work")
    add("--pace-ms", type=number(float, 0), metavar="MS", help="least time that a task takes")
    add("--part-mib", type=count, metavar="MIB", help="size of a nightly partition")
    add("--keep-mib", type=count, metavar="MIB", help="nightly results kept for each node")
    add("--clients", type=number(int, 0), metavar="N", help="further users in fairness")
    add("--timeout", type=number(float, 1), default=Conditions.timeout, metavar="SECONDS")
    add("--json", type=Path, metavar="FILE", help="write every run's figures")
    add("--plot", type=Path, metavar="FILE", help="draw them, as .png, .svg or .pdf")
    add("--log", type=Path, metavar="FILE", help="append the clusters' own output")
    options = parser.parse_args(argv)
    options.pace = None if options.pace_ms is None else options.pace_ms / 1000
    return options


def _chosen(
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


def _check_packages(names: list[str], systems: list[str], options: argparse.Namespace) -> None:
    needed = {SYSTEMS[system].package for system in systems}
    needed |= {"pandas", "pyarrow"} if REALISTIC.keys() & names else set()
    needed |= {"matplotlib"} if options.plot else set()
    if missing := sorted(package for package in needed if not find_spec(package)):
        raise SettingError(f"this needs {', '.join(missing)}: install slackwater[bench]")


def _check_files(options: argparse.Namespace) -> None:
    """Now, rather than after the runs."""
    if options.plot and options.plot.suffix.lower() not in (".png", ".svg", ".pdf"):
        raise SettingError(f"--plot must end in .png, .svg or .pdf, not {options.plot.name!r}")
    for path in filter(None, (options.json, options.plot, options.log)):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.open("ab").close()


def _size(name: str, options: argparse.Namespace) -> Size:
    kind = workload_class(name)
    given = {field.name: getattr(options, field.name) for field in fields(Size)}
    size = replace(kind.default_size, **{k: v for k, v in given.items() if v is not None})
    check_memory(name, size.nodes, kind(size).memory_limit)
    return size
