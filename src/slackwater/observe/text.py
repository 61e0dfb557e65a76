"""Numbers and users' text, made fit for a terminal."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from rich.cells import cell_len


def size_text(size: float) -> str:
    for unit in ("B", "KiB", "MiB", "GiB", "TiB"):
        if size < 1024 or unit == "TiB":
            break
        size /= 1024
    return f"{size:.{0 if unit == 'B' or size >= 100 else 1}f} {unit}"


def seconds_text(seconds: float) -> str:
    if 0 < seconds < 0.1:
        return f"{1000 * seconds:.{2 if seconds < 0.001 else 1}f} ms"
    if seconds < 120:
        return f"{seconds:.{2 if seconds < 1 else 1}f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def printable(text: str) -> str:
    """Shows control characters as escapes, so that a name can't drive the terminal."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)


def count_text(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def table_text(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """A heading that starts with ">" aligns its column to the right. No rows give no text."""
    lines = [[heading.lstrip(">") for heading in headings]]
    lines += [[printable(cell) for cell in row] for row in rows]
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]

    def padded(heading: str, cell: str, width: int) -> str:
        padding = " " * (width - cell_len(cell))
        return padding + cell if heading.startswith(">") else cell + padding

    texts = ["  ".join(map(padded, headings, line, widths)).rstrip() for line in lines]
    return "\n".join(texts) if lines[1:] else ""
