"""Draws docs/benchmarks.png from the tables in docs/benchmarks.md.

python benchmarks/plot.py
"""

import re
from pathlib import Path

from matplotlib.figure import Figure

PAGE = Path(__file__).parent.parent / "docs" / "benchmarks.md"
SECTIONS = ["The nightly job", "Realistic jobs"]
SERIES = {"Slackwater": "Slackwater, within its cap", "Dask": "dask.distributed, no memory limit"}


def first_table(section):
    text = PAGE.read_text().split(f"## {section}\n")[1]
    header, _, *rows = (
        [cell.strip(" `") for cell in line.strip("|").split("|")]
        for line in re.search(r"(^\|.*\n)+", text, re.MULTILINE)[0].splitlines()
    )
    return [dict(zip(header, row, strict=True)) for row in rows]


def draw(axes, section):
    rows = [row for row in first_table(section) if row["Dask"]]
    for place, (column, label) in enumerate(SERIES.items()):
        # A cell is "median (least-most)", or the only run.
        cells = [[float(each) for each in re.findall(r"[\d.]+", row[column])] for row in rows]
        medians = [cell[0] for cell in cells]
        ranges = [[abs(end(cell) - cell[0]) for cell in cells] for end in (min, max)]
        heights = [index + 0.4 * place - 0.2 for index in range(len(rows))]
        bars = axes.barh(heights, medians, 0.38, label=label, xerr=ranges, error_kw={"lw": 1})
        axes.bar_label(bars, fmt="%.1f", padding=3, fontsize=9)
    axes.set_yticks(range(len(rows)), [row["Job"] for row in rows])
    axes.invert_yaxis()
    axes.margins(x=0.12)
    axes.set_title(section, loc="left")
    axes.set_xlabel("seconds: median and range (less is better)")
    axes.spines[["top", "right"]].set_visible(False)


if __name__ == "__main__":
    figure = Figure(figsize=(11, 4.4), dpi=120, layout="constrained")
    for axes, section in zip(figure.subplots(1, 2), SECTIONS, strict=True):
        draw(axes, section)
    figure.legend(*axes.get_legend_handles_labels(), loc="outside upper center", ncols=2)
    figure.savefig(PAGE.with_suffix(".png"))
