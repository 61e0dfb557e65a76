"""Writes surveys-6.pickle.xz: shuffles whose sources differ, as far as their surveys.

Run it with the Python of release 0.5: `python tests/upgrade/write_surveys.py surveys-6.pickle.xz`.
"""

import lzma
import pickle
import sys

import numpy as np
import pandas as pd

from slackwater.exchange import frames, notes, steps, surveys

SOURCES, MAX_BRANCH, OUTPUTS = 9, 3, (9, 13)
KINDS = ("floats in some", "floats by rows", "indexes of two types", "ranges")


def source(at, kind, outputs):
    rng = np.random.default_rng(at)
    n = rng.integers(0, 60, 1 + at % 4)
    frame = pd.DataFrame({"x": n / 2 if at == 4 and kind == KINDS[0] else n}, index=n)
    if kind == "floats by rows":
        frame = pd.DataFrame(rng.random((len(n), 2)), n, ["u", "v"], copy=at == 4)
    elif kind == "indexes of two types":
        frame.index = n / 2 if at == 4 else n
    elif kind == "ranges":
        frame.index = pd.RangeIndex(len(n))
    return frame.assign(_partitions=n % outputs)


def stored(kind, outputs):
    route, meta = notes.Route(SOURCES, outputs, 2, MAX_BRANCH, False), source(0, kind, outputs)[:0]
    given = "_partitions", meta, frames.KEPT, 0, None, 0, route
    cuts = [frames.cut(source(at, kind, outputs), *given) for at in range(SOURCES)]
    blocks = steps.meet(outputs + 1, *cuts)
    section = steps.section(blocks, outputs)
    survey = steps.join(surveys.survey, section, route, list(range(SOURCES + 1)))
    return blocks, survey


if __name__ == "__main__":
    with lzma.open(sys.argv[1], "wb") as file:
        pickle.dump(
            {(kind, count): stored(kind, count) for kind in KINDS for count in OUTPUTS}, file
        )
