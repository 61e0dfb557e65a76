"""The functions of appends-4.tar.xz, which has this file too."""

import os
import threading
from pathlib import Path

import numpy as np
import pandas as pd

OUT = "/proc/self/cwd/out"  # payloads have whole paths, and this one follows the worker
PARTS, ROWS = 4, 2_000
CUT = 2 * ROWS - 1  # the row at which each append was killed


def part(at):
    n = np.arange(at * ROWS, (at + 1) * ROWS)
    return pd.DataFrame({"v": n.astype(float)}, index=n)


def wide(at):
    return pd.DataFrame({f"column {number}": [at] for number in range(200)})


def stall(name):
    if "IS_WRITING_THE_FOLDER" in os.environ:
        Path(f"{OUT}/stalled-{name}").touch()
        threading.Event().wait()


def text(value):
    if value == CUT:
        stall("csv")
    return str(value)


def insert(table, connection, _columns, rows):
    rows = list(rows)
    connection.exec_driver_sql(f"INSERT INTO {table.name} VALUES (?, ?)", rows)
    connection.connection.commit()
    if rows[-1][0] == CUT:
        stall("sql")
