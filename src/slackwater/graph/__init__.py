"""Turns users' work into batches of TaskSpecs. No I/O.

A graph passes through `columns`, `topology` (numbering), `hazards`, `exchanges`, `fusion`,
`ordering` and `encoding`, driven by `compiler`. Single calls need only the last.
"""

from slackwater.dask_compat import changes
from slackwater.graph.batch import Batch, GraphError, Handle
from slackwater.graph.calls import compile_calls, compile_literals
from slackwater.graph.compiler import Compiled, compile_graph
from slackwater.graph.hazards import DASK_CONFIG

__all__ = [
    "DASK_CONFIG",
    "Batch",
    "Compiled",
    "GraphError",
    "Handle",
    "compile_calls",
    "compile_graph",
    "compile_literals",
]

changes.install()
