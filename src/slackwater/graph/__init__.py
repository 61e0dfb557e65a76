"""Turns users' work into batches of TaskSpecs. No I/O.

A graph passes through `columns`, `topology` (numbering), `hazards`, `fusion`, `splits`,
`ordering` and `encoding`, in that order, driven by `compiler`. Single calls need only the last.
"""

from slackwater.dask_compat import exchanges as _exchanges
from slackwater.dask_compat import mapped_files
from slackwater.dask_compat.imports import after_import
from slackwater.dask_compat.rechunking import take_over_planning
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

_exchanges.install()
after_import("dask.array.core", mapped_files.install)
take_over_planning()  # which changes nothing until DASK_CONFIG applies
