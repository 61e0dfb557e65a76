"""The results of `benchmarks.compare`: a table, a JSON file and a plot."""

from __future__ import annotations

import platform
from collections import defaultdict
from collections.abc import Iterable, Sequence
from importlib.metadata import distributions
from pathlib import Path
from statistics import geometric_mean, median

import msgspec
from rich import box
from rich.table import Table

from benchmarks.compare.catalogue import workload_class
from benchmarks.compare.systems import SYSTEMS
from slackwater.bench.workload import Figures, Size
from slackwater.deploy import machine

PACKAGES = ("slackwater", "dask", "distributed", "frisky", "numpy", "pandas", "pyarrow")
FLOOR = "floor seconds"
SHOWN_ANSWER = 16  # characters
COLOURS = {system: f"C{index}" for index, system in enumerate(SYSTEMS)}


class Run(msgspec.Struct):
    workload: str
    system: str
    size: Size
    figures: Figures
    error: str = ""  # a wrong answer is one, and its figures don't count
    answer: str = ""


def line(run: Run) -> str:
    figures = (f"{name} {_number(value)}" for name, value in run.figures.items())
    outcome = run.error or ", ".join([f"answer {run.answer[:SHOWN_ANSWER]}", *figures])
    return f"{run.workload} on {run.system}: {outcome}"


def table(runs: Sequence[Run]) -> Table:
    """One workload's figures by system: the median, then the range."""
    size, by_system = runs[0].size, _grouped(runs, "system")
    pace = f", {1000 * size.pace:g} ms pace" if size.pace else ""
    slots = f" of {size.slots} slots" if size.slots > 1 else ""
    title = f"{runs[0].workload}: {size.nodes} nodes{slots}{pace}"
    result = Table("", title=title, title_justify="left", box=box.SIMPLE_HEAD)
    for system in by_system:
        result.add_column(system, justify="right")
    right = [f"{sum(not run.error for run in own)} of {len(own)}" for own in by_system.values()]
    result.add_row("right answers", *right)
    result.add_row("answer", *(own[-1].answer[:SHOWN_ANSWER] for own in by_system.values()))
    for name in dict.fromkeys(name for run in runs if not run.error for name in run.figures):
        result.add_row(name, *(spread(values(own, name)) for own in by_system.values()))
    return result


def summary(runs: Sequence[Run]) -> Table:
    """Every workload's median seconds, and each system's over the first's where both answered."""
    systems = list(_grouped(runs, "system"))
    result = Table("seconds", box=box.SIMPLE)
    ratios: dict[str, list[float]] = {system: [] for system in systems}
    rows = []
    for workload, own in _grouped(runs, "workload").items():
        times = {s: values(repeats, "seconds") for s, repeats in _grouped(own, "system").items()}
        medians = {system: median(each) for system, each in times.items() if each}
        rows.append([workload, *(_number(medians[s]) if s in medians else "-" for s in systems)])
        for system in medians if systems[0] in medians else ():
            ratios[system].append(medians[system] / medians[systems[0]])
    for system, found in ratios.items():
        result.add_column(
            system, f"{geometric_mean(found):.2f}x" if found else "-", justify="right"
        )
    for row in rows:
        result.add_row(*row)
    result.columns[0].footer, result.show_footer = "geometric mean", True
    return result


def spread(found: Sequence[float]) -> str:
    if not found:
        return "-"
    low, middle, high = map(_number, (min(found), median(found), max(found)))
    return middle if low == high else f"{middle}\n({low} to {high})"


def write_json(runs: Sequence[Run], path: Path) -> None:
    document = {
        "machine": {"cores": machine.cores(), "memory": machine.memory_limit()},
        "versions": {"python": platform.python_version()}
        | {found.name: found.version for name in PACKAGES for found in distributions(name=name)},
        "runs": runs,
    }
    path.write_bytes(msgspec.json.format(msgspec.json.encode(document)) + b"\n")


def write_plot(runs: Sequence[Run], path: Path) -> None:
    """A panel for each workload, with a bar for each system's median and a line for its range."""
    from matplotlib.figure import Figure

    by_workload = _grouped(runs, "workload")
    columns = min(3, len(by_workload))
    rows = -(-len(by_workload) // columns)
    figure = Figure(figsize=(4.5 * columns, 1.8 * rows), dpi=150, layout="constrained")
    for place, (workload, own) in enumerate(by_workload.items(), 1):
        axes, headline = figure.add_subplot(rows, columns, place), workload_class(workload).headline
        for system, repeats in _grouped(own, "system").items():
            found = values(repeats, headline)
            middle = median(found or [0])
            whiskers = [[middle - min(found, default=0)], [max(found, default=0) - middle]]
            bars = axes.barh(system, middle, xerr=whiskers, color=COLOURS.get(system))
            axes.bar_label(bars, [_number(middle) if found else "no answer"], padding=4)
        axes.set_title(f"{workload}, {own[0].size.nodes} nodes", loc="left")
        axes.set_xlabel(f"{headline} (less is better)")
        axes.margins(x=0.2)
        axes.set_xlim(left=0)
        axes.invert_yaxis()
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path)


def _grouped(runs: Iterable[Run], field: str) -> dict[str, list[Run]]:
    groups = defaultdict(list)
    for run in runs:
        groups[getattr(run, field)].append(run)
    return groups


def values(runs: Iterable[Run], name: str) -> list[float]:
    return [run.figures[name] for run in runs if not run.error and name in run.figures]


def _number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
