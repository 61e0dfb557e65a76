import random

import numpy as np
import pytest

from slackwater.serialization import deserialize, serialize
from slackwater.task.data import arrays


@pytest.mark.parametrize("seed", range(3))
def test_a_recalled_array_is_what_deserializing_gives(seed):
    rng, recalled = random.Random(seed), 0
    for _ in range(500):
        shape = rng.choice([(3,), (600,), (20, 30), (30, 20), (2, 3, 100), (1,) * 30 + (600,)])
        dtype = np.dtype(rng.choice(["<u8", ">u8", "<f8", "M8[ns]", "m8[s]", "S8", "i4,f4", "u1"]))
        data = rng.randbytes(int(np.prod(shape)) * dtype.itemsize)
        value = np.frombuffer(data, dtype).reshape(shape)
        value = rng.choice([value, value, value, value.T, [value], value.view(np.recarray), data])
        stored, copy = memoryview(bytearray(serialize(value).tobytes())), rng.random() < 0.5
        expected = deserialize(stored, copy=copy)
        if (found := arrays.recall(stored, copy)) is None:
            arrays.note(stored, expected)
            continue
        recalled += 1
        assert type(found) is type(expected)
        assert (found.dtype, found.strides) == (expected.dtype, expected.strides)
        assert found.flags == expected.flags
        assert serialize(found).tobytes() == stored
        assert np.shares_memory(found, np.frombuffer(stored, "u1")) != copy
        assert arrays.recall(stored[:-1], copy) is None
    assert recalled > 50
