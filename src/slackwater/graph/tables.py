"""Finds where a chain must end, since its steps' tables may not fit in memory together.

Only a dataframe's plan shows what passes between its steps. See journal/several-tables.md.
"""

from __future__ import annotations

import numpy as np

from slackwater.dask_compat.stage_ends import end_of_stage
from slackwater.graph.edges import Numbers
from slackwater.graph.topology import Topology


def stage_ends(topology: Topology) -> Numbers:
    """The nodes at which a dataframe's plan has ended its stages."""
    if not any(each is end_of_stage for each in topology.functions):
        return np.empty(0, np.int32)
    is_end = topology.by_node(lambda node: getattr(node, "func", None) is end_of_stage)
    return np.flatnonzero(is_end).astype(np.int32)
