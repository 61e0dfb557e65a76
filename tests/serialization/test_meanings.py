"""Equal results have one meaning, whatever their processes did before. Others have another."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy import interpolate, stats

from slackwater.exchange import arrays, bags, frames, notes, steps
from slackwater.serialization import canonical, deserialize, serialize, serialize_result
from tests.exchange import kinds

KINDS = {**kinds.KINDS, "long double": lambda n: n.astype("g") / 3}
ARROW = {
    "struct": lambda n: pa.array([{"a": [v, None], "b": str(v)} if v % 4 else None for v in n]),
    "map": lambda n: pa.array([[("k", v)] for v in n], pa.map_(pa.string(), pa.int8())),
    "pairs": lambda n: pa.array([[v, 1] if v % 4 else None for v in n], pa.list_(pa.int8(), 2)),
    "dictionary": lambda n: pa.array([str(v) for v in n]).dictionary_encode(),
    "view": lambda n: pa.array([str(v) * 9 if v % 4 else None for v in n], pa.string_view()),
    "bytes": lambda n: pa.array([bytes([v]) * 16 for v in n], pa.uuid()),
}


class Node:
    def __init__(self, label, parent=None):
        self.label, self.parent, self.children = label, parent, []


def identity(value):
    stored = serialize_result(value)
    return stored.meaning or stored.checksum()


def tree(n):
    root = Node("root")
    root.children = [Node(each, root) for each in n]
    return root


def local_instance(n):
    class Local:
        factor = n[1]

        def scaled(self):
            return Local.factor * 2

    return Local()


def in_a_loop(n):
    items = list(n)
    items.append(items)
    return items


def results(n):
    """Results of many kinds, of which each depends on `n[1]`."""
    for name, make in KINDS.items():
        if name in ("none", "nan", "arrow null", "boolean"):
            continue
        column = pd.Series(make(n))
        frame = pd.DataFrame({"a": column, "b": column, "to": np.arange(len(n)) % 3})
        indexed = frame.set_axis(pd.Index(column, dtype=column.dtype, tupleize_cols=False))
        yield from {name: frame, f"{name} series": column, f"{name} index": indexed}.items()
        meta, route = pd.DataFrame({"to": [0]}).iloc[:0], notes.Route(9, 3, 2, 3, False)
        rows = frames.cut(indexed, "to", meta, frames.KEPT, route=route)
        yield f"{name} block", steps.divide(rows, 0, 4)
        yield (
            f"{name} stage",
            steps.divide(frames.cut_by_digit(frame, "to", meta, 3, 0, 3, 1, 3), 0, 3),
        )
        yield f"{name} split", steps.divide(frames.cut_evenly(frame, 2), 0, 2)
    for name, make in ARROW.items():
        yield name, pa.table({"a": make(n.tolist())})
    masked = np.ma.masked_all((40, 40))
    masked[0] = n[1]
    yield "masked", masked
    spans = [(40, 0, ((20, 2),), 0, 2)] * 2
    yield "masked block", steps.divide(arrays.cut(masked, *spans), 0, 4)
    yield (
        "bag block",
        steps.divide(bags.cut([stats.norm(each) for each in n[:2]], callable, 2), 0, 2),
    )
    yield "distribution", stats.norm(n[1])
    yield "spline", interpolate.UnivariateSpline(np.arange(len(n)), n % 7, s=50)
    yield "tree", tree(n.tolist())
    yield "set of objects", {Node(each) for each in n.tolist()}
    yield "local class", local_instance(n.tolist())
    yield "loop", in_a_loop(n.tolist())


def use(value):
    """Fills the caches of a value and of its types, and leaves junk in the heap."""
    repr(value)
    if isinstance(value, pd.DataFrame):
        for dtype in value.dtypes:
            for name in dir(dtype):
                getattr(dtype, name, None)
        value.memory_usage(), value.take([]), pd.concat([value, value]), value.isna()
    for size in (640, 4000, 12_800):
        np.full(size, 0x5A, "B")


def main(past):
    n = np.arange(50)
    for _, value in results(n[::-1].copy()) if past else ():
        use(value)
    print(
        json.dumps({name: (past and use(value)) or identity(value) for name, value in results(n)})
    )


def test_processes_with_unlike_pasts_agree_on_every_type():
    def run(past):
        code = f"from tests.serialization.test_meanings import main; main({past})"
        root = Path(__file__).parents[2]
        return subprocess.Popen([sys.executable, "-c", code], cwd=root, stdout=subprocess.PIPE)

    fresh, used = (json.loads(each.communicate()[0]) for each in [run(0), run(1)])
    assert len(fresh) > 200 and [name for name in fresh if fresh[name] != used[name]] == []


def test_one_other_number_gives_every_type_another_meaning():
    one, other = np.arange(50), np.arange(50)
    other[1] = 2
    pairs = zip(results(one), results(other), strict=True)
    assert [name for (name, a), (_, b) in pairs if identity(a) == identity(b)] == []


@pytest.mark.parametrize("name", ARROW)
def test_arrow_chunks_and_offsets_are_of_no_account(name):
    whole = ARROW[name](list(range(50)))
    cut = pa.chunked_array([whole[:7], whole[7:7], whole[7:]])
    assert identity(cut) == identity(pa.chunked_array([whole])) != identity(cut[1:])


def test_which_parts_are_one_object_is_of_no_account():
    text, pair = "many words", (1.5, pd.Timestamp(0))
    shared = [text, text, pair, pair]
    apart = [text, "".join(text), pair, (1.5, pd.Timestamp(0))]
    assert serialize(shared).checksum() != serialize(apart).checksum()
    assert identity(shared) == identity(apart)


def test_values_that_only_compare_equal_have_other_meanings():
    frame = pd.DataFrame({"a": [0.0, 1.0], "b": [2.0, 3.0]})
    noted = frame.copy()
    noted.attrs["unit"] = "m"
    matrix = np.arange(6.0).reshape(2, 3)
    values = [[1], [1.0], [True], (1,), {"a": 1, "b": 2}, {"b": 2, "a": 1}, frame, noted]
    values += [frame.replace(0.0, -0.0), frame.astype("f4"), frame.astype("Float64"), frame.T]
    values += [frame.rename_axis("i"), frame.set_axis([1, 0]), frame.set_axis(["b", "a"], axis=1)]
    values += [[matrix], [matrix[::-1]], [matrix[:, ::-1]], [matrix.T], [matrix.reshape(3, 2)]]
    values += [pa.array(each) for each in (["ab", "c"], ["a", "bc"], ["", None], [None, ""])]
    values += [np.ma.array([1.0], hard_mask=hard) for hard in (True, False)]
    values += [stats.norm(), np.random.RandomState(1), np.random.RandomState(2)]
    assert len(set(map(identity, values))) == len(values)


def test_a_much_repeated_part_is_not_hashed_for_ever():
    nested = ["x"]
    for _ in range(100):
        nested = [nested, nested]
    assert serialize_result(nested).meaning


def test_arrow_text_past_32_bit_offsets_is_exchanged_and_stored_in_chunks(monkeypatch):
    monkeypatch.setattr(canonical, "MOST_IN_CHUNK", 40)
    frame = pd.DataFrame({"text": kinds.column("arrow string", np.arange(50)), "to": 0})
    met = steps.meet(1, frames.cut(frame, "to", frame.iloc[:0], frames.DROPPED))
    joined = steps.join(frames.join, steps.section(met, 0), "to", frame.iloc[:0], frames.DROPPED, 0)
    for each in (joined, deserialize(memoryview(serialize(joined).tobytes()))):
        chunks = each.text.array.__arrow_array__().chunks
        assert each.equals(frame) and max(chunk.buffers()[2].size for chunk in chunks) <= 40


OPENED_AND_FITTED = """
import sys, xarray
from sklearn.feature_extraction.text import TfidfVectorizer
from slackwater.serialization import serialize_result

for name in sys.argv[1:]:
    model = TfidfVectorizer(stop_words=["the"]).fit(["the file", name])
    for value in xarray.open_dataset(name), xarray.open_dataset(name).load(), model:
        print(serialize_result(value).meaning)
"""


def test_addresses_and_random_names_within_libraries_objects_are_of_no_account(tmp_path):
    import xarray

    for number, name in enumerate(names := ["one.nc", "two.nc"]):
        xarray.Dataset({"a": ("x", [number, 5])}).to_netcdf(tmp_path / name)
    command = [sys.executable, "-c", OPENED_AND_FITTED, *names]
    runs = [subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) for _ in range(2)]
    first, second = (each.communicate()[0].split() for each in runs)
    assert first == second and len(set(first)) == 6
