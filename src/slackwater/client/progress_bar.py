"""Progress bars for terminals and notebooks."""

from __future__ import annotations

import html
import importlib
import threading
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from functools import partial
from typing import Any

from dask.utils import key_split

from slackwater.client.arguments import refuse
from slackwater.client.futures import Future, futures_of

REFRESH_SECONDS = 0.1


class Tally:
    """Counts futures by group as they end."""

    def __init__(self, futures: list[Future[Any]], name_of: Callable[[Hashable], str]) -> None:
        names = [str(name_of(future.key)) for future in futures]
        self.totals = Counter(names)
        self.ended = dict.fromkeys(self.totals, 0)
        self.failed = dict.fromkeys(self.totals, 0)
        self._left = len(futures)
        self._lock = threading.Lock()
        self._done = threading.Event()
        if not futures:
            self._done.set()
        for name, future in zip(names, futures, strict=True):
            future.watch(partial(self._count, name, future.lease.hold))

    def refreshes(self) -> Iterator[None]:
        """Yields whenever it is time to draw, the last time after the end."""
        while not self._done.wait(REFRESH_SECONDS):
            yield
        yield

    def label(self, name: str) -> str:
        return f"{name} ({self.failed[name]} failed)" if self.failed[name] else name

    def _count(self, name: str, hold: Any) -> None:
        with self._lock:
            self.ended[name] += 1
            self.failed[name] += hold.status != "finished"
            self._left -= 1
            if not self._left:
                self._done.set()


def progress(
    *futures: Any,
    notebook: bool | None = None,
    multi: bool = True,
    complete: bool = True,
    group_by: str | Callable[[Hashable], str] = "prefix",
    **unsupported: Any,
) -> None:
    """Shows a bar for each group of futures. In a terminal, waits until they have all ended.

    Without `complete`, futures that are already done are not counted.
    """
    from rich.console import Console  # slow to import, and most programs never need it

    refuse("progress", unsupported)
    if not callable(group_by) and group_by != "prefix":
        raise TypeError(f"Slackwater's progress does not support group_by={group_by!r}")
    name_of = group_by if callable(group_by) else key_split
    counted = [future for future in futures_of(futures) if complete or not future.done()]
    tally = Tally(counted, name_of if multi else lambda _: "all")
    if Console().is_jupyter if notebook is None else notebook:
        _draw_in_notebook(tally)
    else:
        _draw_in_terminal(tally)


def _draw_in_terminal(tally: Tally) -> None:
    from rich import console, progress

    columns = (
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        progress.MofNCompleteColumn(),
        progress.TimeElapsedColumn(),
    )
    terminal = console.Console(force_jupyter=False)
    with progress.Progress(*columns, console=terminal, auto_refresh=False) as bars:
        rows = {name: bars.add_task(name, total=total) for name, total in tally.totals.items()}
        for _ in tally.refreshes():
            for name, row in rows.items():
                bars.update(row, completed=tally.ended[name], description=tally.label(name))
            bars.refresh()


def _draw_in_notebook(tally: Tally) -> None:
    def as_html() -> dict[str, str]:
        rows = "".join(
            f"<tr><td>{html.escape(tally.label(name))}</td>"
            f'<td><progress value="{tally.ended[name]}" max="{total}"></progress></td>'
            f"<td>{tally.ended[name]}/{total}</td></tr>"
            for name, total in tally.totals.items()
        )
        return {"text/html": f"<table>{rows}</table>"}

    def keep_up() -> None:
        for _ in tally.refreshes():
            shown.update(as_html(), raw=True)

    display = importlib.import_module("IPython.display").display
    shown = display(as_html(), raw=True, display_id=True)
    threading.Thread(target=keep_up, name="slackwater-progress", daemon=True).start()
