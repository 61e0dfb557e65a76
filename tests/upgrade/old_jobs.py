"""The functions and plugins of jobs-4.tar.xz, which has this file too."""

import os
import shutil
import threading
from pathlib import Path

import numpy as np
import pandas as pd

from slackwater import WorkerPlugin

OUT = "/proc/self/cwd/out"  # payloads have whole paths, and this one follows the worker
PARTS, ROWS = 4, 50


class Greeting(WorkerPlugin):
    def __init__(self, variable):
        self.variable = variable

    def setup(self, worker):
        os.environ[self.variable] = "set up"


def note(what):
    with open(f"{OUT}/runs", "a") as log:
        log.write(f"{what}\n")


def part(at):
    n = np.arange(at * ROWS, (at + 1) * ROWS)
    return pd.DataFrame({"k": n % 7, "v": n}, index=n)


def block(at):
    return part(at).v.to_numpy()


def clear():
    note("clear")
    shutil.rmtree(f"{OUT}/cleared", ignore_errors=True)
    os.mkdir(f"{OUT}/cleared")


def write(frame, at, _cleared):
    note(f"write {at}")
    Path(f"{OUT}/cleared/{at}").write_text(str(frame.v.sum()))
    return len(frame)


def outlast_the_scheduler():
    if "IS_WRITING_THE_FOLDER" in os.environ:
        Path(f"{OUT}/began").touch()
        threading.Event().wait()
    return "ended"
