"""Seeded files as other systems leave them: untidy text, and Parquet of Arrow's rarer types."""

import decimal
import io
import json
import random

import fsspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

CELLS = {
    "int": str,
    "padded": lambda n: f"{n:05}",
    "spaced": lambda n: f" {n} ",
    "signed": lambda n: f"{'+-'[n % 2]}{n}",
    "large": lambda n: str(2**53 + n),
    "huge": lambda n: str(2**63 + n * 2**58),
    "float": lambda n: repr(n / 7),
    "whole": lambda n: f"{n}.0",
    "power": lambda n: ["inf", "-inf", "-0.0", f"{n}e{n % 400}"][min(n % 9, 3)],
    "commas": lambda n: f"{n},{n % 1000:03}",
    "flag": lambda n: ["True", "false", "TRUE"][n % 3],
    "yes": lambda n: ["yes", "no"][n % 2],
    "blank": lambda n: "",
    "missing": lambda n: ["NA", "null", "-", "n/a"][n % 4],
    "word": lambda n: "é" * (n % 3) + f"w{n}",
    "quoted": lambda n: [f'say "{n}"', f"a;b,{n}|\t", f"# {n}"][n % 3],
    "lines": lambda n: f"one\n{n}",
    "date": lambda n: f"2021-{n % 12 + 1:02}-{n % 28 + 1:02}",
    "slashed": lambda n: f"{n % 28 + 1:02}/{n % 12 + 1:02}/2021",
    "time": lambda n: f"2021-10-31 {n % 24:02}:30:00",
    "fine time": lambda n: f"2021-10-31 {n % 24:02}:30:00.{n % 1000:09}",
    "offset": lambda n: f"2021-10-31T{n % 24:02}:30:00+0{n % 2}:00",
}
VALUES = {
    "int": int,
    "digits": str,
    "large": lambda n: 2**53 + n,
    "epoch": lambda n: 1_635_640_000_000 + n,
    "float": lambda n: n / 7,
    "whole": float,
    "flag": lambda n: n % 2 == 0,
    "null": lambda n: None,
    "absent": lambda n: ...,
    "word": lambda n: f"é\u2028w{n}",
    "time": CELLS["time"],
    "list": lambda n: list(range(n % 3)),
    "object": lambda n: {"a": n},
}


def _cast(kind, through="i8"):
    return lambda n, m: pa.array(n.astype(through), mask=m).cast(kind, safe=False)


def _each(kind, make):
    return lambda n, m: pa.array(list(map(make, n.tolist())), kind, mask=m)


def _coded(make, codes):
    def coded(n, m):
        values = make(n % 100, m)
        return values.dictionary_encode().cast(pa.dictionary(codes, values.type))

    return coded


ARRAYS = {
    **{name: _cast(name) for name in ("int64", "int16", "uint8", "uint32", "uint64", "bool")},
    **{name: _cast(name) for name in ("float32", "double", "duration[s]", "time64[ns]")},
    **{name: _cast(name) for name in ("timestamp[s]", "timestamp[ns]", "string", "large_string")},
    "half": _cast("halffloat", "f2"),
    "nan": _each(pa.float64(), lambda n: [float("nan"), -0.0, n / 3][min(n % 5, 2)]),
    "date32": _cast("date32", "i4"),
    "time32": _cast("time32[ms]", "i4"),
    "offset": _cast(pa.timestamp("us", "+05:30")),
    "far": _each(pa.timestamp("us"), lambda n: 253402214400 * 10**6 if n == 3 else n),
    "decimal": _each(pa.decimal128(9, 2), lambda n: decimal.Decimal(n).scaleb(-2)),
    "binary": _each(pa.binary(), lambda n: b"\xff" * (n % 3)),
    "fixed": _each(pa.binary(4), lambda n: n.to_bytes(4)),
    "view": _each(pa.string_view(), CELLS["word"]),
    "null": lambda n, m: pa.nulls(len(n)),
    "coded": _coded(_cast("string"), pa.int8()),
    "coded ints": _coded(_cast("int64"), pa.int32()),
    "list": _each(pa.list_(pa.int32()), lambda n: [n, None][: n % 3]),
    "words": _each(pa.large_list(pa.string()), lambda n: [str(n)] * (n % 3)),
    "pair": _each(pa.list_(pa.float32(), 2), lambda n: [n, 0.5]),
    "struct": _each(pa.struct({"a": "int64", "b": "string"}), lambda n: {"a": n or None}),
    "map": _each(pa.map_(pa.string(), pa.int64()), lambda n: [("a", n)][: n % 2]),
}


def _phases(pick, rows, columns, styles):
    """Each column's usual style gives way to its other one in some run of rows."""
    made = []
    for usual, other, count in columns.values():
        start = pick.choice([0, pick.randint(0, rows), max(rows - 1, 0)])
        odd = range(start, start + pick.choice([0, 1, 1, rows // 2, rows]))
        chosen = (styles[other if at in odd else usual] for at in range(rows))
        made.append([style(pick.randrange(count)) for style in chosen])
    return list(zip(*made, strict=True))


def _save(path, storage, data):
    with fsspec.open(path, "wb", compression="infer", **storage or {}) as file:
        file.write(data)


def write_csv(folder, storage, name, seed, rows, columns, sep=",", end="\n", **options):
    """`flaws` are put in a few lines, and `top` before the header."""

    def line(cells):
        quoted = ('"' + each.replace('"', '""') + '"' for each in cells)
        pairs = zip(cells, quoted, strict=True)
        return sep.join(other if {sep, '"', "\n", "#"} & {*each} else each for each, other in pairs)

    pick = random.Random(seed)
    flaws = {
        "blank": lambda text: end + text,
        "note": lambda text: f"# note{end}{text}",
        "short": lambda text: text.partition(sep)[0],
        "long": lambda text: f"{text}{sep}9",
        "mark": lambda text: f"\ufeff{text}",
    }
    for at, count in enumerate(rows):
        lines = list(map(line, _phases(pick, count, columns, CELLS)))
        for flaw in options.get("flaws", ()) * 3 * bool(lines):
            place = pick.randrange(len(lines))
            lines[place] = flaws[flaw](lines[place])
        header = [line(list(columns))] * options.get("header", True)
        text = end.join([*options.get("top", ()), *header, *lines]) + end * (pick.random() < 0.7)
        data = text.encode(options.get("encoding", "utf-8"), "replace")
        _save(f"{folder}/{name.format(at=at)}", storage, data)


def write_json(folder, storage, name, seed, rows, columns, end="\n"):
    pick = random.Random(seed)
    for at, count in enumerate(rows):
        pairs = (zip(columns, row, strict=True) for row in _phases(pick, count, columns, VALUES))
        records = ({key: value for key, value in each if value is not ...} for each in pairs)
        lines = (json.dumps(each, ensure_ascii=seed % 2) for each in records)
        _save(f"{folder}/{name.format(at=at)}", storage, (end.join(lines) + end).encode())


def write_parquet(folder, storage, name, seed, rows, columns, drift=None, extras=(), **options):
    """`rows` has each file's row groups. A column's other type is that of odd files, which may
    also `drift`. `extras` are files that hold no rows."""
    rng, footers = np.random.default_rng(seed), []
    for at, groups in enumerate(rows):
        kinds = {column: (each[at % 2], each[2]) for column, each in columns.items()}
        if at % 2 and drift:
            items = list(kinds.items())
            kinds = dict(items[::-1] if drift == "order" else items[:-1])

        def group(count, kinds=kinds):
            arrays = {}
            for column, (kind, distinct) in kinds.items():
                is_null = rng.random(count) < rng.choice([0, 0, 0, 0, 0.1, 1])
                arrays[column] = ARRAYS[kind](rng.integers(0, distinct, count), is_null)
            return pa.table(arrays)

        buffer, schema = io.BytesIO(), group(0).schema
        with pq.ParquetWriter(buffer, schema, metadata_collector=footers, **options) as writer:
            for count in groups:
                writer.write_table(group(count))
        own = name.format(at=at, day=["2021-01-02", "__HIVE_DEFAULT_PARTITION__", "7"][at % 3])
        footers[-1].set_file_path(own)
        _save(f"{folder}/{own}", storage, buffer.getvalue())
    for extra in extras:
        buffer = io.BytesIO()
        if extra.endswith("_metadata"):
            for each in footers[1:] if extra == "_metadata" else ():
                footers[0].append_row_groups(each)
            footers[0].write_metadata_file(buffer)
        _save(f"{folder}/{extra}", storage, buffer.getvalue())
