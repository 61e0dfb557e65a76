"""Writes the lines of random programs that make untidy files, and read them."""

from tests.random_programs.odd_inputs import ARRAYS, CELLS, VALUES

NAMES = ["a", "b", "a.b", "c d", "é", "0", "date", "made_at", "index"]
NUMBERS = ["int", "padded", "spaced", "signed", "large", "float", "whole", "power", "blank"]
TIMES = ["date", "slashed", "time", "fine time", "offset"]


def source(w):
    """The text of a frame with columns `k` and `j`, or None if its files could not be written."""
    folder = f"IN + '/{w.name('t')}'"
    writer, arguments, read = w.one(_csv, _csv, _parquet, _parquet, _json)(w)
    if not w.add(f"{writer}({folder}, SO, {arguments})"):
        return None
    return read.replace("PATH", folder)


def _rows(w, longest=3000):
    most = w.one(30, longest // 5, longest // 5, longest)
    return [0 if w.chance(0.06) else w.randint(most // 3, most) for _ in range(w.one(1, 1, 2, 4))]


def _columns(w, keys, styles, others):
    """For each name, its usual style, the one that it may change to, and its distinct values."""
    columns = {"k": (*[w.choice(keys)] * 2, w.one(5, 300)), "j": (*[w.choice(keys)] * 2, 3)}
    for name in w.some(NAMES, 4):
        usual = w.choice(list(styles))
        columns[name] = usual, w.choice(others(usual)), w.one(4, 100, 10**4)
    return columns


def _csv(w):
    def others(usual):
        akin = [each for family in (NUMBERS, TIMES) if usual in family for each in family]
        return [usual, "blank", "missing", w.choice(list(CELLS)), w.choice(akin or [usual])]

    columns = _columns(w, ["int", "word"], CELLS, others)
    name = "p{at}.csv" + w.one("", "", "", ".gz", ".bz2")
    sep, encoding = w.one(*",,,;\t|"), w.one(*["utf-8"] * 5, "utf-8-sig", "latin-1", "utf-16")
    flaws = tuple(w.some(["blank", "note", "short", "long", "mark"], 2) * w.chance(0.4))
    top, has_header = ["made today", "by,us"][: w.one(0, 0, 0, 1, 2)], w.chance(0.85)
    written = {"sep": sep, "end": w.one("\n", "\n", "\n", "\r\n", "\r\n", "\r"), "top": top}
    written |= {"encoding": encoding, "flaws": flaws, "header": has_header}
    read = {"blocksize": w.one(None, 20_000, "default") if name.endswith("csv") else None}
    read |= {"sep": sep} if sep != "," else {}
    read |= {"encoding": encoding} if encoding != "utf-8" else {}
    read |= {"skiprows": w.one(len(top), list(range(len(top))))} if top else {}
    read |= {} if has_header else {"header": None, "names": list(columns)}
    read |= {"comment": "#"} if "note" in flaws else {}
    read |= {"on_bad_lines": "skip"} if "long" in flaws and w.chance(0.8) else {}
    odd = list(columns)[2:]
    types = ["str", "object", "category", "float64", "Int64", "string"]
    options = w.options(
        0.4,
        assume_missing=[True],
        dtype=[{each: w.choice(types) for each in w.some(odd, 4)}, "str", "object"],
        parse_dates=[[each for each in odd if columns[each][0] in TIMES]],
    ) + w.options(
        0.07,
        usecols=[["k", "j", odd[-1]], [0, 1, 2]],
        na_values=[["-"], {odd[0]: ["0", "w3"]}],
        na_filter=[False],
        keep_default_na=[False],
        true_values=[["yes"]],
        false_values=[["no"]],
        thousands=[","],
        decimal=[","],
        dayfirst=[True],
        date_format=["ISO8601", "mixed"],
        skipinitialspace=[True],
        skip_blank_lines=[False],
        float_precision=["round_trip"],
        index_col=[False],
        low_memory=[False],
        dtype_backend=["pyarrow", "numpy_nullable"],
        include_path_column=["file"],
        enforce=[True],
        sample_rows=[1, 5000],
    )
    arguments = f"{name!r}, {w.getrandbits(16)}, {_rows(w)}, {columns}, **{written}"
    return (
        "write_csv",
        arguments,
        f"dd.read_csv(PATH + '/*', storage_options=SO{options}, **{read})",
    )


def _json(w):
    columns = _columns(w, ["int", "word"], VALUES, lambda e: [e, "null", "absent", *w.some(VALUES)])
    name, end = "p{at}.json" + w.one("", "", ".gz"), w.one("\n", "\n", "\r\n", "\n\n")
    options = w.options(
        0.15,
        dtype=[False, {"k": "str"}],
        convert_dates=[False, list(columns)[2:3]],
        precise_float=[True],
        date_unit=["ms"],
        include_path_column=[True],
    )
    arguments = f"{name!r}, {w.getrandbits(16)}, {_rows(w, 400)}, {columns}, {end!r}"
    return "write_json", arguments, f"dd.read_json(PATH + '/*', storage_options=SO{options})"


def _parquet(w):
    keys = ["int64", "string", "coded", "int16"]
    columns = _columns(w, keys, ARRAYS, lambda e: [e] * 20 + ["null", w.choice(list(ARRAYS))])
    name = w.one(*["p{at}.parquet"] * 4, "day={day}/p{at}.parquet", "{at}/part-0.snappy.parq")
    rows = [[w.one(0, *[each // 2] * 5, 1) for _ in range(w.one(1, 2, 5))] for each in _rows(w)]
    extras = ["_SUCCESS", "_metadata", "_common_metadata", ".p0.parquet.crc", "notes.txt"]
    written = w.options(
        0.15,
        drift=["order", "fewer"],
        extras=[w.some(extras, 2) for _ in range(3)],
        use_deprecated_int96_timestamps=[True],
        store_schema=[False],
        store_decimal_as_integer=[True],
        use_compliant_nested_type=[False],
        use_dictionary=[False],
        dictionary_pagesize_limit=[100],
        write_page_checksum=[True],
        version=["1.0"],
    )
    last = list(columns)[-1]
    tests = [(last, "is not", None), (last, "is", None), (last, ">", 2), ("k", "!=", 1)]
    tests += [("k", "in", ["1", "2"]), *[("day", "!=", "7")] * 3 * ("=" in name)]
    options = w.options(
        0.15,
        columns=[[last, "k", "j"]],
        filters=[w.some(tests, 1)],
        dtype_backend=["pyarrow", "numpy_nullable"],
        split_row_groups=[True, 2],
    ) + w.options(
        0.06,
        index=[last],
        calculate_divisions=[True],
        ignore_metadata_file=[True],
        categories=[["k"], []],
        aggregate_files=[True],
        arrow_to_pandas=[{"date_as_object": False}, {"integer_object_nulls": True}],
    )
    arguments = f"{name!r}, {w.getrandbits(16)}, {rows}, {columns}{written}"
    return "write_parquet", arguments, f"dd.read_parquet(PATH, storage_options=SO{options})"
