"""Writes the lines of random programs that make tables, and read them."""

from tests.random_programs.inputs import FAMILIES

KEY_FAMILIES = ["number"] * 8 + ["text"] * 6 + ["id"] * 2 + ["time", "zoned", "flag"]
KEY_FAMILIES += ["date", "delta", "decimal", "bytes", "measure"]
MOST_ROWS = {"small": 50_000, "wide": 200_000, "large": 6_000_000}


class Sources:
    """A program's tables share two keys, `k` and `j`, which are each of one family of kinds."""

    def __init__(self, w):
        self.w, self.is_large = w, w.size == "large"
        self.families = {
            name: w.choice(KEY_FAMILIES[: -5 * self.is_large or None]) for name in "kj"
        }
        self.kinds = {name: self.kind_of(family) for name, family in self.families.items()}
        self.keys = w.one(50, 20_000, 400_000) if self.is_large else w.one(3, 12, 60, 400, 5000)
        self.frames, self.tables = [], []
        while not self.frames:
            self.frames += filter(None, [self.source(is_table=False)])

    def kind_of(self, family):
        kinds = list(FAMILIES[family])
        return kinds[0] if self.w.chance(0.3) else self.w.choice(kinds)

    def columns(self, is_table):
        w, columns = self.w, {}
        for name, family in self.families.items():
            kind = self.kinds[name] if w.chance(0.75) else self.kind_of(family)
            if w.chance(0.08):
                kind = [kind, kind, self.kind_of(family)]
            spreads = ["unique"] * 3 + ["sorted"] * 2 if is_table else ["even", "skewed", "runs"]
            spread = w.choice([*spreads, "even", "sorted"]) if name == "k" else "even"
            columns[name] = kind, spread, self.keys if name == "k" else 3, w.one(0, 0, 0.01, 0.2)
        columns["v" if is_table and w.chance(0.7) else "x"] = "real", "even", 10**6, w.one(0, 0.1)
        for name in w.some("abcde", 4):
            rare = ["zoned", "flag"] if self.is_large else FAMILIES  # objects are slow
            family = w.choice([*rare, "number", "number", "text", "text", "measure"])
            missing = w.one(0, 0, 0.02, 0.3, 1 if w.chance(0.2) else 0)
            columns[name] = self.kind_of(family), "even", w.one(4, 100, 10**4), missing
        if not is_table:
            columns["t"] = w.one("us", "int", "Oslo"), "sorted", 0, 0
        return dict(w.sample(list(columns.items()), len(columns)))

    def rows(self, is_table):
        w = self.w
        if is_table:
            count = w.one(1, 1, 1, 2, 3)
            total = max(1, int(self.keys * w.one(0.1, 0.7, 1, 1, 2)))
            return [0 if w.chance(0.04) else -(-total // count) for _ in range(count)]
        count, most = w.randint(1, 7), w.one(3, 30, 300, 300, 3000, 3000)
        if w.size == "wide":
            count, most = w.one(33, 40, 70, 130), w.one(3, 30, 200)
        if self.is_large:
            count, most = w.one((1, 2_500_000), (2, 1_500_000), (6, 300_000), (12, 100_000))
        return [0 if w.chance(0.08) else w.randint(most // 3, most) for _ in range(count)]

    def source(self, is_table):
        w, columns, rows = self.w, self.columns(is_table), self.rows(is_table)
        form = w.one(
            *["parquet"] * 6, "csv", "pandas", "pandas", *["csv", "json"] * (not self.is_large)
        )
        if form == "pandas" and (is_table or not self.is_large):
            text = f"table({w.getrandbits(16)}, {sum(rows)}, {columns})"
            text += w.one("", "", ".set_index('k')", ".iloc[::-1]", ".iloc[::2]")
            if not is_table or w.chance(0.5):
                text = f"dd.from_pandas({text}, {len(rows)}{w.options(sort=[False])})"
            return self.keep(text)
        folder = w.name("t")
        name, options, read = (self.text if form in ("csv", "json") else self.parquet)(
            form, columns
        )
        given = f"{name!r}, {w.getrandbits(16)}, {rows}, {columns}{options}"
        if not w.add(f"write_table(IN + '/{folder}', SO, {given})"):
            return None
        return self.keep(read.replace("PATH", f"IN + '/{folder}'"))

    def parquet(self, _, columns):
        w = self.w
        name = w.one(*["p{at}.parquet"] * 4, "h={third}/p{at}.parquet", "é {at}+%41&.parquet")
        name = "g=a%20{third}/h={at}/p.parquet" if w.chance(0.05) else name
        options = w.options(
            0.3,
            row_group_size=[30_000, 200_000] if self.is_large else [7, 100, 1000],
            compression=["none", "zstd", "gzip", "lz4"],
            is_bare=[True],
        ) + w.options(
            0.12,
            index=["k", "t" if "t" in columns else "k", ["k", "j"]],
            use_dictionary=[False],
            write_statistics=[False],
            write_page_index=[True],
            data_page_version=["2.0"],
            data_page_size=[500],
        )
        wanted = list(dict.fromkeys([*w.some(columns, 6), "k"]))
        numbers = [name for name, (kind, *_) in columns.items() if kind in list(FAMILIES["number"])]
        tests = [(name, w.one(">", "<=", "!=", "=="), w.one(0, 2, 30)) for name in numbers]
        tests += [(name, w.one("in", "not in"), [1, 2, 5]) for name in numbers]
        tests += [("h", "!=", 1)] * 3 * ("h=" in name)
        filters = [w.some(tests, 2), [[each] for each in w.some(tests, 2)]] if tests else [None]
        texts = [name for name, (kind, *_) in columns.items() if kind in list(FAMILIES["text"])]
        read = w.options(0.2, filters=filters, columns=[wanted], calculate_divisions=[True])
        read += w.options(
            0.1,
            dtype_backend=["pyarrow", "numpy_nullable"],
            split_row_groups=[True, 2, False, "adaptive"],
            index=[False, "k"],
            categories=[texts[:1]],
            aggregate_files=[True],
            blocksize=["8MiB" if self.is_large else 2000],
            filesystem=["fsspec" if w.place.storage else "arrow"],
        )
        path = "PATH + '/*.parquet'" if "/" not in name and w.chance(0.2) else "PATH"
        return name, options, f"dd.read_parquet({path}, storage_options=SO{read})"

    def text(self, form, columns):
        w, is_packed = self.w, self.w.chance(0.3)
        name = "p{at}." + form + ".gz" * is_packed
        options = ", compression='gzip'" * is_packed
        sizes = (
            [None]
            if is_packed
            else [None, "16MB" if self.is_large else w.one(4000, 60_000), "default"]
        )
        if form == "json":
            size = w.choice(sizes[:2])
            return (
                name,
                options,
                f"dd.read_json(PATH + '/*', blocksize={size!r}, storage_options=SO)",
            )
        times = [*FAMILIES["time"], *FAMILIES["zoned"]]
        texts = [name for name, (kind, *_) in columns.items() if kind in list(FAMILIES["text"])]
        read = w.options(
            0.25,
            assume_missing=[True],
            dtype=[dict.fromkeys(texts, each) for each in ("category", "string", "object")],
            parse_dates=[[name for name, (kind, *_) in columns.items() if kind in times]],
        ) + w.options(
            0.1,
            usecols=[list(dict.fromkeys([*w.some(columns, 6), "k"]))],
            include_path_column=[True],
            dtype_backend=["pyarrow", "numpy_nullable"],
            keep_default_na=[False],
            engine=["pyarrow", "python"][: 2 - self.is_large],
            low_memory=[False],
        )
        size = w.choice(sizes)
        return (
            name,
            options,
            f"dd.read_csv(PATH + '/*', blocksize={size!r}, storage_options=SO{read})",
        )

    def keep(self, text):
        most = MOST_ROWS[self.w.size]
        check = f"assert {{0}}.ndim == 2 and len(dask.compute({{0}})[0]) <= {most}"
        most = 200 if self.w.size == "wide" else 24
        return self.w.bind("f", text, f"assert getattr({{0}}, 'npartitions', 1) <= {most}; {check}")
