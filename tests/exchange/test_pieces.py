"""The native loops, against numpy's own slicing."""

import numpy as np
import pytest

from slackwater.exchange import arrays, steps
from slackwater.exchange.rows import Fixed, Rows, Text, offsets_of


@pytest.mark.parametrize("count", [1, 7, 70_000])
def test_each_output_gets_its_rows_in_order(count):
    random = np.random.default_rng(count)
    table, lengths = random.integers(256, size=(500, 6), dtype="u1"), random.integers(40, size=500)
    columns = [table[::-1, 0], table[:, 1:4], np.arange(500)[::-1], table[:, 5].astype("f4")]
    text, labels = Text(offsets_of(lengths), random.bytes(20_000)), random.integers(count, size=500)
    met = steps.meet(count, *[Rows(500, [*map(Fixed, columns), text], labels) for _ in range(2)])
    for output in {*labels[:5].tolist(), count - 1}:
        (run,) = steps.join(list, steps.section(met, output))
        rows = np.tile(np.flatnonzero(labels == output), 2)
        assert [each.values.tobytes() for each in run.columns[:-1]] == [
            each[rows].tobytes() for each in columns
        ]
        strings = [text.data[text.offsets[row] : text.offsets[row + 1]] for row in rows]
        assert run.columns[-1].data.tobytes() == b"".join(strings)


@pytest.mark.parametrize(
    "view", [lambda x: x, lambda x: x[::-1, ::2], lambda x: x.T, lambda x: x[:, :, ::-3]]
)
def test_an_array_is_cut_whatever_its_strides(view):
    block = view(np.arange(9 * 12 * 15, dtype="i2").reshape(9, 12, 15))
    widths = [((1, 2), (0, 1), (length - 2, 1)) for length in block.shape]
    spans = [(length, 0, each, 0, 4) for length, each in zip(block.shape, widths, strict=True)]
    met = steps.meet(64, arrays.cut(block, *spans))
    every = b"".join(steps.section(met, output) for output in range(64))
    assert np.array_equal(steps.join(arrays.join, every, *widths), block)


def test_sections_that_are_cut_short_are_refused():
    section = steps.section(steps.meet(1, Rows(3, [Fixed(np.arange(3))], np.zeros(3, int))), 0)
    for end in range(1, len(section)):
        with pytest.raises(ValueError, match="cut short"):
            steps.join(list, section[:end])


def test_each_source_sends_its_numbers_in_as_few_bytes_as_they_need():
    edges = [
        edge
        for width in range(1, 9)
        for edge in (2 ** (8 * width - 1) - 1, -(2 ** (8 * width - 1)))
    ]
    columns = [
        np.array([0, edge, -1] * 300) for edge in [*edges, *(e + e // abs(e) for e in edges[:-2])]
    ]
    met = steps.meet(1, *(Rows(900, [Fixed(each)], np.zeros(900, int)) for each in columns))
    widths = [len(steps.section([block], 0)) // 900 for block in met]
    assert widths == [*np.repeat(range(1, 9), 2), *np.repeat(range(2, 9), 2)]
    (run,) = steps.join(list, steps.section(met, 0))
    assert np.array_equal(run.columns[0].view(np.int64), np.concatenate(columns))


@pytest.mark.parametrize("kinds", [("i1", "i2"), ("i2", "i1"), ("i1", "V3"), ("i2", "i4")])
def test_pieces_of_different_widths_are_refused(kinds):
    sources = [Rows(4, [Fixed(np.zeros(4, kind))], np.zeros(4, int)) for kind in kinds]
    (run,) = steps.join(list, steps.section(steps.meet(1, *sources), 0))
    with pytest.raises(ValueError, match="not as many"):
        run.columns[0].view(np.uint8)
