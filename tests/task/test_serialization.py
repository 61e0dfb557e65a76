import dataclasses
import os
import subprocess
import sys
import threading
import traceback

import numpy as np
import pandas as pd
import pytest
import xxhash

from slackwater.config.limits import INLINE_BYTES, KIB, MIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import (
    Bundle,
    RemoteError,
    deserialize,
    fingerprint,
    pack_exception,
    serialize,
    unpack_exception,
)


def round_trip(value):
    packed = serialize(value)
    data = packed.tobytes()
    assert packed.size == len(data)
    assert packed.checksum() == as_checksum(xxhash.xxh3_64_intdigest(data))
    return deserialize(memoryview(bytearray(data)))


CUBE = np.arange(6000.0).reshape(10, 20, 30)
ARRAYS = {
    "plain": CUBE,
    "fortran": CUBE.T,
    "permuted": CUBE.transpose(1, 0, 2),
    "strided": CUBE[::2, ::-1, 1::3],
    "broadcast": np.broadcast_to(np.arange(100), (7, 100)),
    "datetime": np.arange(1000).astype("M8[ns]"),
    "strided datetime": np.arange(1000).astype("m8[s]")[::3],
    "big-endian": np.arange(1000, dtype=">i4"),
    "text": np.array(["ab", "cde"] * 100),
    "records": np.ones(100, [("a", "i4"), ("b", "M8[D]")]),
    "objects": np.array([{}, None, "x"], object),
    "variable text": np.array(["a" * 50, "b"] * 50, "T"),
    "empty": np.empty((0, 3)),
    "scalar": np.array(3.5),
    "tiny": CUBE[:2, :2, :2].T,
}


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("name", ARRAYS)
def test_arrays_come_back_equal_and_writable(name, nested):
    array = ARRAYS[name].view()
    array.flags.writeable = False
    copy = round_trip([array])[0] if nested else round_trip(array)
    assert (copy.dtype, copy.shape) == (array.dtype, array.shape)
    assert np.array_equal(copy, array)
    assert copy.flags.writeable == (name != "broadcast")  # which NumPy makes read-only
    assert serialize(array).tobytes() == serialize(ARRAYS[name]).tobytes()


def test_layout_is_kept():
    assert round_trip(CUBE.T).strides == CUBE.T.strides
    assert round_trip(ARRAYS["permuted"]).strides == ARRAYS["permuted"].strides


def test_large_buffers_are_not_copied_and_are_aligned():
    text, dates = os.urandom(MIB), np.arange(10_000).astype("M8[s]")
    packed = serialize({"text": text, "dates": dates})
    assert any(part.obj is text for part in packed.parts)
    assert np.shares_memory(np.asarray(packed.parts[-1]), dates)
    assert (packed.size - dates.nbytes) % 64 == 0
    data = np.frombuffer(bytearray(packed.tobytes()), "B")
    assert np.shares_memory(deserialize(memoryview(data))["dates"], data)


def test_a_512_byte_array_travels_inline():
    assert serialize(np.zeros(64)).size < INLINE_BYTES


def test_frames_and_plain_values():
    frame = pd.DataFrame({"a": range(500), "b": "text", "c": pd.date_range("2020", periods=500)})
    pd.testing.assert_frame_equal(round_trip(frame), frame)
    for value in (None, 1 << 200, "\ud800", "x" * MIB, b"", bytearray(MIB), {1: [2.0, (3,)]}):
        assert round_trip(value) == value
    assert round_trip(lambda x: x + 1)(1) == 2


def test_sets_keep_sharing_and_cycles():
    class Node:
        pass

    shared, node = {None, 1, ("a", None), frozenset({None})}, Node()
    node.peers = {node}
    first, second, copy, padding = round_trip([shared, shared, node, b"x" * MIB])
    assert first is second
    assert first == shared
    assert copy.peers == {copy}
    assert padding == b"x" * MIB


def test_sets_of_numbers_keep_their_order():
    assert list(round_trip({8, 0})) == list({8, 0})


def test_a_frame_has_the_same_bytes_whether_it_was_mapped_or_copied():
    frame = pd.DataFrame({"a": range(500), "b": "text", "c": pd.date_range("2020", periods=500)})
    frame["d"] = frame.b.astype("category")
    stored = memoryview(bytearray(serialize(frame).tobytes()))
    mapped, copied = deserialize(stored), deserialize(stored, copy=True)
    assert serialize(mapped[7:]).tobytes() == serialize(copied[7:]).tobytes()


def run_python(code):
    environment = {**os.environ, "PYTHONHASHSEED": "0"}
    return subprocess.check_output([sys.executable, "-c", code], env=environment)


def test_bytes_are_the_same_in_every_process():
    code = """
import sys
from slackwater.serialization import Bundle, serialize
value = {"a": {(i, None) for i in range(50)}, "b": frozenset([None, int, *"abcdefg"])}
print(serialize(value).checksum(), "numpy" in sys.modules, "cloudpickle" in sys.modules)
"""
    (output,) = {run_python(code) for _ in range(3)}
    assert output.endswith(b" False False\n")


def test_things_from_main_travel_by_value():
    data = run_python("""
import sys
from slackwater.serialization import Bundle, serialize
class Point:
    x = 4
def double(x): return 2 * x
import typing
T = typing.TypeVar("T")
assert b"cloudpickle" in serialize(T).tobytes()
sys.stdout.buffer.write(serialize([Point(), double]).tobytes())
""")
    point, double = deserialize(memoryview(data))
    assert double(point.x) == 8


def test_damaged_bytes_are_refused():
    data = serialize(CUBE).tobytes()
    with pytest.raises(ValueError, match="cut short"):
        deserialize(memoryview(data[:-1]))
    with pytest.raises(ValueError, match="format 9"):
        deserialize(memoryview(b"\x09" + data[1:]))


def test_fingerprint_sees_changes():
    array = np.zeros(1000)
    for value in (array, {"a": array}, array[::3]):
        before = fingerprint(value)
        assert fingerprint(value) == before
        array[0] += 1
        assert fingerprint(value) != before
    assert fingerprint(array) != fingerprint(array.reshape(10, 100))
    assert fingerprint(i for i in ()) is None


def carried(error, cause=None):
    try:
        raise error from cause
    except BaseException as caught:
        data = pack_exception(caught)
    assert len(data) < 64 * KIB
    return unpack_exception(data, "text")


def test_exceptions_keep_type_chain_and_traceback():
    error = carried(FileNotFoundError(2, "gone", "a.csv"), KeyError("k"))
    assert (type(error), error.filename) == (FileNotFoundError, "a.csv")
    assert repr(error.__cause__) == "KeyError('k')"
    assert "raise error from cause" in "".join(traceback.format_exception(error))


def test_awkward_exceptions_keep_their_type():
    class Awkward(Exception):
        def __init__(self, a, b):
            super().__init__(f"{a} and {b}")
            self.a, self.lock = a, threading.Lock()

    @dataclasses.dataclass(frozen=True)
    class Frozen(Exception):
        code: int

    error = carried(Awkward(1, 2))
    assert (type(error), str(error), error.a) == (Awkward, "1 and 2", 1)
    assert carried(Frozen(3)).code == 3
    assert type(carried(ValueError("x" * MIB))) is ValueError
    assert type(carried(ValueError(threading.Lock()))) is ValueError


def test_unreadable_exceptions_become_remote_errors():
    error = unpack_exception(b"", "Boom: it broke")
    assert (type(error), str(error)) == (RemoteError, "Boom: it broke")


@pytest.mark.parametrize("copy", [False, True])
def test_a_bundles_members_keep_the_bytes_that_they_would_have_alone(copy):
    members = [np.arange(999.0)[::2], {}, {None, 1}, "text", np.ones((30, 7)).T]
    stored = memoryview(serialize(Bundle(members)).tobytes())
    alone = [serialize(member).tobytes() for member in members]
    assert [serialize(packed).tobytes() for packed in deserialize(stored, copy=copy)] == alone
