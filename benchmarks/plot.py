"""Draws docs/benchmarks.png from the table of rows in docs/benchmarks.md.

python benchmarks/plot.py
"""

import re
from pathlib import Path
from statistics import mean

from matplotlib.figure import Figure

PAGE = Path(__file__).parent.parent / "docs" / "benchmarks.md"
PEERS = ("Dask", "Frisky")


def speed_ups():
    """For each job that a peer finished, each such peer's figure over Slackwater's mean."""
    lines = re.findall(r"^\| Job \|.*(?:\n\|.*)+", PAGE.read_text(), re.MULTILINE)[0].splitlines()
    names, *rows = ([cell.strip(" *") for cell in line[1:-1].split("|")] for line in lines)
    for row in (dict(zip(names, cells, strict=True)) for cells in rows):
        ours = [float(run) for run in re.findall(r"[\d.]+", row["Slackwater"].partition("(")[0])]
        theirs = [re.match(r"[\d.]+", row[name]) for name in PEERS]
        if ours and any(theirs):
            yield (
                row["Row"].strip("`"),
                [each and float(each[0]) / mean(ours) for each in theirs],
            )


if __name__ == "__main__":
    jobs, ratios = zip(*speed_ups(), strict=True)
    figure = Figure(figsize=(9, 1 + 0.38 * len(jobs)), dpi=120, layout="constrained")
    axes = figure.subplots()
    for index, peer in enumerate(PEERS):
        found = {
            at - 0.2 + 0.4 * index: each[index] for at, each in enumerate(ratios) if each[index]
        }
        bars = axes.barh([*found], [r - 1 for r in found.values()], 0.4, left=1, label=peer)
        axes.bar_label(bars, [f"{r:.2g}x" for r in found.values()], padding=3, fontsize=8)
    shown = [ratio for each in ratios for ratio in each if ratio]
    axes.axvline(1, color="black", linewidth=1)
    axes.set_xscale("log", base=2)
    axes.xaxis.set_major_formatter("{x:g}x")
    axes.set_xlim(min(*shown, 1) / 1.6, max(shown) * 1.4)
    axes.set_yticks(range(len(jobs)), jobs)
    axes.set_ylim(len(jobs) - 0.4, -0.6)
    axes.set_xlabel("The peer's time over Slackwater's (left of the line, the peer wins)")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, loc="upper left")
    figure.savefig(PAGE.with_suffix(".png"))
