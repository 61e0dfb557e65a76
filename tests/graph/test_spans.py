import dask.array as da
import pytest
from dask.base import collections_to_expr

from slackwater import span
from slackwater.client.spans import span_name
from slackwater.graph.expressions import materialise


def test_a_name_leaves_a_graph_as_optimised_as_it_was():
    def tasks():
        total = ((da.ones(100, chunks=10) + 1) * 2).sum()
        return len(materialise(collections_to_expr(total).optimize(), [(total.name,)])[0])

    plain = tasks()
    with span("billing"):
        assert tasks() == plain


def test_any_text_makes_a_name_that_can_be_sent():
    with span(" \udcff "), span("x" * 1_000):
        assert span_name().encode().startswith(b"\\udcff/xxx") and len(span_name()) == 200
    with pytest.raises(TypeError, match="must be text"), span(7):
        pass
