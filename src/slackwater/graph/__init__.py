"""Turns users' work into batches of TaskSpecs. No I/O.

compile_graph(graph, keys, reserve, options=None, annotations=None, known=None) -> Compiled
    `annotations` is dask.get_annotations() at the time of the call. `known` maps user keys to
    live handles, because Dask often replaces a future in an argument by its bare key.
compile_calls(function, calls, reserve, options=None) -> Iterator[Batch]
compile_literal(name, value, reserve) -> Batch
"""

from slackwater.graph.batch import Batch, GraphError, Handle
from slackwater.graph.calls import compile_calls, compile_literal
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
    "compile_literal",
]
