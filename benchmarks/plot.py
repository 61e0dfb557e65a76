"""Draws docs/benchmarks.png from the main table in docs/benchmarks.md.

python benchmarks/plot.py
"""

import re
from pathlib import Path

from matplotlib.figure import Figure

PAGE = Path(__file__).parent.parent / "docs" / "benchmarks.md"


def speed_ups():
    """Dask's figure over Slackwater's, for each job that both finished."""
    section = PAGE.read_text().split("## Results\n")[1]
    for line in re.search(r"(^\|.*\n)+", section, re.MULTILINE)[0].splitlines():
        job, _, *cells = (cell.strip() for cell in line.strip("|").split("|"))
        ours, dasks = (re.match(r"[\d.]+", cell) for cell in cells[:2])
        if ours and dasks:
            yield job, float(dasks[0]) / float(ours[0])


if __name__ == "__main__":
    jobs, ratios = zip(*speed_ups(), strict=True)
    figure = Figure(figsize=(9, 1 + 0.26 * len(jobs)), dpi=120, layout="constrained")
    axes = figure.subplots()
    colours = ["C0" if ratio >= 1 else "C1" for ratio in ratios]
    bars = axes.barh(jobs, [ratio - 1 for ratio in ratios], left=1, color=colours)
    axes.bar_label(bars, [f"{ratio:.1f}x" for ratio in ratios], padding=3, fontsize=9)
    axes.axvline(1, color="black", linewidth=1)
    axes.set_xscale("log", base=2)
    axes.xaxis.set_major_formatter("{x:g}x")
    axes.set_xlim(min(*ratios, 1) / 1.4, max(ratios) * 1.4)
    axes.set_ylim(len(jobs) - 0.4, -0.6)
    axes.set_xlabel("Dask's time over Slackwater's (left of the line, Dask wins)")
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(PAGE.with_suffix(".png"))
