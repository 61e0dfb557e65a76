"""Each row goes to the partition that Dask would choose."""

import random

import numpy as np
import pandas as pd
import pytest
from dask.dataframe.dask_expr._shuffle import AssignPartitioningIndex
from dask.dataframe.multi import _split_partition

from slackwater.dask_compat.lookups import labels

from ..exchange.test_differential import SEEDS, describe_with_blocks
from .test_against_pandas import KINDS, ROUNDS, TEXT, numbers, outcome


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("seed", SEEDS)
def test_labels_and_splits(seed, monkeypatch):
    monkeypatch.setattr(labels, "AT_ONCE", 7)
    pick = random.Random(seed)
    for _ in range(ROUNDS):
        on, rows = [*"abc"[: pick.choice([1, 1, 2, 3])]], pick.choice([0, 1, 5, 30])
        kinds = (pick.choice(pick.choice([TEXT, [*KINDS]])) for _ in on)
        frame = pd.DataFrame(
            {n: KINDS[k](numbers(pick, rows, 60)) for n, k in zip(on, kinds, strict=True)}
        )
        given = frame, on, "to", pick.choice([1, 3, 128, 70_000]), frame[:0], False
        expected = outcome(describe_with_blocks, AssignPartitioningIndex.operation, *given)
        assert outcome(describe_with_blocks, labels.assign_labels, *given) == expected
        got, expected = (
            outcome(
                lambda parts: {k: v.index.tolist() for k, v in parts.items()}, each, frame, on, 3
            )
            for each in (labels.split_partition, _split_partition)
        )
        assert got == expected


@pytest.mark.parametrize("dtype", ["string[pyarrow]", "large_string[pyarrow]"])
def test_text_of_every_length_is_hashed_without_objects(dtype):
    text = pd.array(["abcdefghijklmnopqrstuvwxyzé"[:length] for length in range(28)] * 10, dtype)
    hashes, is_done = labels._unmixed(text)
    assert not is_done
    assert np.array_equal(pd.util.hash_array(hashes), pd.util.hash_array(text))
