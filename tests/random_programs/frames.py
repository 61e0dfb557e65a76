"""Writes random programs of dataframes over files."""

import contextlib

import numpy as np
import pandas as pd

from tests.random_programs import odd_sources, sinks
from tests.random_programs.sources import MOST_ROWS, Sources


def write(w):
    if w.chance(0.2):
        w.add("dask.config.set({'dataframe.convert-string': False})")
    program = _Program(w)
    for _ in range(w.randint(1, 3 if w.size == "large" else 6)):
        program.step()
    for _ in range(w.randint(2, 3)):
        program.answer()


def write_joins(w):
    """A long frame is shuffled to meet a short one that matches few of its rows."""
    program = _Program(w)
    frame, other = program.frames[0], program.lookup()
    other = program.attempt(program.filtered, other) or other
    other = program.keep(f"{other}.repartition(npartitions=2)") or other
    other = program.keep(f"dd.from_pandas({other}, 2)") or other
    how = w.one("inner", "inner", "leftsemi", "left", "right")
    sides = (other, frame) if how == "left" or w.chance(0.2) else (frame, other)
    on = w.one(["k"], ["k"], ["k", "j"])
    with contextlib.suppress(IndexError):
        if program.pairs(*sides) < MOST_ROWS[w.size]:
            text = f"dd.merge({', '.join(sides)}, how={how!r}, on={on}, broadcast=False)"
            program.frames += filter(None, [program.keep(text)])
    w.add(f"see(dask.compute(*{program.frames[-1]}.to_delayed()))")
    program.answer()


def write_rows(w):
    """Steps that could take a file's rows a few at a time."""
    if w.chance(0.2):
        w.add("dask.config.set({'dataframe.convert-string': False})")
    program = _Program(w)
    steps = [program.filtered, program.assigned, program.by_row, program.by_row] * 2
    for _ in range(w.randint(1, 4)):
        program.step([*steps, program.merged, program.looked_up, program.other])
    w.add(program.rows_of(program.frames[-1]))
    for _ in range(2):
        program.answer()


def write_files(w):
    """Untidy files are read, and a few steps follow."""
    if w.chance(0.2):
        w.add("dask.config.set({'dataframe.convert-string': False})")
    program = _OfOddFiles(w)
    w.add(f"see({program.frames[0]}[{program.frames[0]}.k.notnull()].compute())")
    steps = [program.filtered, program.assigned, program.by_row, program.totals, program.moved]
    for _ in range(w.randint(0, 2)):
        program.step(steps)
    w.add(program.rows_of(program.frames[-1]))
    w.add(program.written(program.frames[-1]))


def write_sinks(w):
    """A few steps, and then several of the ends that can take rows in batches."""
    program = w.one(_Program, _Program, _OfOddFiles)(w)
    steps = [program.filtered, program.assigned, program.by_row, program.looked_up, program.moved]
    for _ in range(w.randint(0, 2)):
        program.step(steps)
    for _ in range(5):
        with contextlib.suppress(IndexError):
            w.add(sinks.answer(w, program.frames[-1], program.of))


def write_groups(w):
    """Steps that need all the rows of a key."""
    program = _Program(w)
    for _ in range(w.randint(0, 1)):
        program.step([program.filtered, program.assigned, program.by_row])
    program.step([program.totals, program.totals, program.moved, program.moved, program.indexed])
    w.add(program.rows_of(program.frames[-1]))
    program.answer()


def write_sorts(w):
    """A sort's partitions show any change to the names of the steps before it."""
    program = _Program(w)
    steps = [program.persisted, program.persisted, program.filtered, program.merged]
    for _ in range(w.randint(0, 3)):
        program.step([*steps, program.looked_up, program.mapped])
    for frame in program.frames[-2:]:
        with contextlib.suppress(IndexError):
            w.add(program.sorted_rows(frame))


class _Program(Sources):
    def lookup(self):
        """A small table's name."""
        w = self.w
        if self.tables and w.chance(0.4):
            return w.choice(self.tables)
        name = None
        while not name:
            name = self.source(is_table=True)
        if not isinstance(w.names[name], pd.DataFrame) and w.chance(0.4):
            step = w.one(self.filtered, self.persisted, self.persisted, self.totals, self.indexed)
            name = self.attempt(step, name) or name
        self.tables.append(name)
        return name

    # Steps. Each gives the text of a new frame.

    def of(self, frame, kinds=None):
        """A column's name, of one of NumPy's kinds."""
        types = self.w.names[frame].dtypes.items()
        return self.w.choice([name for name, each in types if not kinds or each.kind in kinds])

    def key(self, frame):
        columns = self.w.names[frame].columns
        return "k" if "k" in columns and self.w.chance(0.7) else self.of(frame)

    def attempt(self, step, frame):
        with contextlib.suppress(IndexError):  # it has no such column
            return self.keep(step(frame))

    def step(self, only=None):
        w = self.w
        steps = [self.merged] * 7 + [self.looked_up] * 3 + [self.filtered, self.assigned] * 2
        steps += [self.persisted, self.totals, self.indexed, self.moved, self.mapped, self.other]
        steps += [self.mapped, self.windowed] * (not self.is_large)
        for _ in range(3):
            frame = self.frames[-1] if w.chance(0.85) else w.choice(self.frames)
            if name := self.attempt(w.choice(only or steps), frame):
                self.frames.append(name)
                return

    def merged(self, frame):
        w = self.w
        other = self.lookup() if w.chance(0.8) else w.choice(self.frames)
        if w.chance(0.1) and not self.is_large:
            other = self.source(is_table=False) or other
        how = w.one("inner", "inner", "left", "left", "left", "right", "outer", "leftsemi")
        sides = [frame, other] if w.chance(0.8) else [other, frame]
        on = w.one(*[["k"]] * 5, ["k", "j"], ["j", "k"])
        indexed = [w.names[each].index.name == "k" for each in sides]
        if any(indexed) and w.chance(0.8):
            if indexed[1] and how != "leftsemi" and w.chance(0.3):
                on = "" if indexed[0] else "on='k', "
                return f"dd.DataFrame.join({', '.join(sides)}, {on}how={how!r}, rsuffix='_r')"
            pairs = zip(("left", "right"), indexed, strict=True)
            keys = ", ".join(f"{s}_index=True" if flag else f"{s}_on='k'" for s, flag in pairs)
        elif w.chance(0.2):
            sides[1] += ".rename(columns={'k': 'id'})"
            keys = f"left_on={on}, right_on={['id' if each == 'k' else each for each in on]}"
        else:
            keys = f"on={on[0] if len(on) == 1 and w.chance(0.7) else on!r}"
        if self.pairs(frame, other) > MOST_ROWS[w.size]:
            raise IndexError
        suffixes = [("", "_r"), ("_l", None), ("_a", "_b")]
        options = w.options(0.3, suffixes=suffixes, broadcast=[True, False])
        options += w.options(0.08, indicator=[True, "side"], npartitions=[1, 3, 9])
        return f"dd.merge({', '.join(sides)}, how={how!r}, {keys}{options})"

    def pairs(self, *frames):
        """A bound on a merge's rows, so that one machine can hold them."""
        counts = []
        for name in frames:
            frame = self.w.names[name]
            frame = frame if isinstance(frame, pd.DataFrame) else frame.compute()
            if "k" not in [*frame.columns, *frame.index.names]:
                raise IndexError
            keys = frame["k"] if "k" in frame else frame.index.get_level_values("k").to_series()
            counts.append(keys.value_counts(dropna=False).to_numpy(float))
        return (counts[0][: len(counts[1])] * counts[1][: len(counts[0])]).sum()

    def looked_up(self, frame):
        w, other = self.w, self.lookup()
        whole = other if isinstance(w.names[other], pd.DataFrame) else f"{other}.compute()"
        is_indexed = w.names[other].index.name == "k"
        keys = f"{whole}.index" if is_indexed else f"{whole}.k"
        keys += w.one("", ".unique()", ".tolist()", ".to_numpy()", ".values")
        keys = w.one(keys, keys, f"set({keys})")
        column = self.of(other)
        rows = whole if is_indexed else f"{whole}.drop_duplicates('k').set_index('k')"
        lazy = other if is_indexed else f"{other}.set_index('k')"
        series = f"{w.one(rows, rows, lazy)}[{column!r}]"
        mapping = w.one(series, series, f"{rows}[{column!r}].to_dict()")
        action = w.options(0.15, na_action=["ignore"])
        return w.one(
            f"{frame}[{w.one('', '~')}{frame}.k.isin({keys})]",
            f"{frame}.assign(known={frame}.k.isin({keys}))",
            f"{frame}.assign(found={frame}.k.map({mapping}{action}))",
            f"{frame}.assign(found={frame}.k.map({mapping}, meta=('k', {series}.dtype){action}))",
        )

    def filtered(self, frame):
        w = self.w
        column = f"{frame}[{self.of(frame, 'iuf')!r}]"
        test = w.one(f"{column} > {w.one(0, 2, 10**19)}", f"{column} % 3 != 1", f"{column} != 5")
        test = w.one(test, test, f"{frame}[{self.of(frame)!r}].{w.one('notnull', 'isna')}()")
        columns = list(w.names[frame].columns)
        kept = [name for name in columns if name == "k" or w.chance(0.6)]
        return w.one(
            f"{frame}[{test}]",
            f"{frame}[{test}][{kept}]",
            f"{frame}[{w.sample(kept, len(kept))}]",
            f"{frame}.dropna(subset={w.some(columns, 2)})",
        )

    def assigned(self, frame):
        w, name = self.w, self.w.one("y", "z", "x", self.of(frame))
        a, b = (f"{frame}[{self.of(frame, 'iuf')!r}]" for _ in "ab")
        c = f"{frame}[{self.of(frame)!r}]"
        text = w.one(
            *[f"{a} {w.choice('+-*/')} {b}"] * 3,
            f"{a} - {a}.mean()",
            f"{a}.where({b} > 1)",
            f"{a}.fillna(0).astype({w.one('int64', 'Int64', 'float32')!r})",
            f"{a}.{w.one('cumsum', 'abs', 'round', 'diff', 'shift', 'ffill')}()",
            f"{c}.astype({w.one('category', 'str', 'string', 'object')!r})",
            f"{c}.astype('str').str.{w.one('upper()', 'len()', 'slice(1)', 'isalnum()')}",
            f"{c}.astype('str').str.split('w')",
            f"{c}.dt.{w.one('hour', 'date', 'normalize()')}",
            f"dd.to_numeric({c}.astype('str'), errors='coerce')",
            w.one("1", "'same'", "None"),
        )
        return f"{frame}.assign(**{{{name!r}: {text}}})"

    def by_row(self, frame):
        w = self.w
        a, b = (f"{frame}[{self.of(frame, 'iuf')!r}]" for _ in "ab")
        c, text = f"{frame}[{self.of(frame)!r}]", f"{frame}[{self.of(frame)!r}].astype('str')"
        column = w.one(
            f"{a} {w.one('//', '%', '==', '<')} {b}",
            f"{a}.{w.one('mask', 'where')}({b} > 2, {w.one('0', '0.5', 'None', b)})",
            f"{a}.clip({w.one(1, 0.5)}, 30)",
            f"{a}.between(1, 9) {w.choice('&|^')} {c}.isna()",
            f"{a}.map({w.one({1: 2, 5: 3}, {0: 'a', 5: None}, dict.fromkeys(range(99), True))})",
            f"{a}.replace(5, {w.one('np.nan', '7', 'None')})",
            f"{c}.fillna({w.one(0, 'none', False)!r})",
            f"{c}.astype({w.one('bool', 'float64', 'Float64', 'int8', 'string')!r})",
            f"{c}.dt.{w.one('dayofweek', 'is_month_end', 'day_name()', 'days', 'time')}",
            f"{text}.str.{w.one('split()', 'find(str(1))', 'findall(str(1))', 'get(2)')}",
            f"{text}.str.extract('w(1.*)', expand=False).astype('float64')",
            f"{text} + '-' + {frame}.k.astype('str')",
            f"dd.to_datetime({text}, format={w.one('ISO8601', 'mixed')!r}, errors='coerce')",
            f"dd.to_timedelta({a}, unit='ms')",
            f"{frame}.index",
            f"{frame}.select_dtypes('number').{w.one('sum', 'max', 'mean')}(axis=1)",
        )
        return w.one(
            *[f"{frame}.assign({w.choice('yz')}={column})"] * 6,
            f"{frame}.reset_index(drop={w.chance(0.5)})",
            f"{frame}.set_index({self.of(frame)!r}, sort=False)",
            f"{frame}[{frame}.index % 7 == 0]",
            f"{frame}.dropna({w.one('', 'thresh=5')})",
            f"{frame}.round(1)",
        )

    def persisted(self, frame):
        """See "The order of equal keys" in docs/reference/what-a-task-may-rely-on.md."""
        w = self.w
        types = [*w.names[frame].dtypes, w.names[frame].index.dtype]
        is_plain = all(isinstance(each, np.dtype) and each.kind != "O" for each in types)
        w.may_sort &= is_plain and not any(".persist()" in each.line for each in w.outcomes)
        return w.one(
            *[f"{frame}.persist()"] * 3,
            f"dd.from_delayed({frame}.to_delayed(), meta={frame}._meta, verify_meta=False)",
            f"{frame}.optimize()",
        )

    def totals(self, frame):
        w = self.w
        by = list(dict.fromkeys([self.key(frame), *[self.of(frame)] * w.chance(0.3)]))
        group = f"{frame}.groupby({by}{w.options(dropna=[False], observed=[True], sort=[False])})"
        number, column = self.of(frame, "iuf"), self.of(frame)
        named = {"x": (number, w.one("sum", "mean", "std", "var", "min", "median"))}
        named["n"] = column, w.one("count", "first", "last", "size", "max")
        split = w.options(0.4, split_out=[1, 3, 8])
        text = w.one(
            *[f"{group}.agg(**{named}{split})"] * 3,
            f"{group}[[{number!r}]].{w.one('sum', 'mean', 'var')}({split[2:]})",
            f"{group}[{column!r}].nunique({split[2:]}).to_frame('n')",
            f"{group}.size({split[2:]}).to_frame('n')",
            f"{frame}[{by[0]!r}].value_counts(dropna=False{split}).to_frame('n')",
        )
        return text + ".reset_index()" * w.chance(0.7)

    def indexed(self, frame):
        w = self.w
        return w.one(
            f"{frame}.set_index({self.key(frame)!r}{w.options(drop=[False], sort=[False])})",
            f"{frame}.set_index('k').repartition(npartitions=1)",
            f"{frame}.reset_index(drop={w.chance(0.5)})",
        )

    def moved(self, frame):
        w, key = self.w, self.key(frame)
        by = list(dict.fromkeys([key, self.of(frame)]))[: w.one(1, 2)]
        return w.one(
            f"{frame}.sort_values({by}{w.options(ascending=[False], na_position=['first'])})",
            f"{frame}.drop_duplicates({by}{w.options(keep=['last'], split_out=[1, 3])})",
            f"{frame}.shuffle({by}{w.options(npartitions=[2, 9], ignore_index=[True])})",
            f"{frame}.repartition(npartitions={w.one(1, 2, 5, 11)})",
        )

    def mapped(self, frame):
        w = self.w
        if w.chance(0.3):
            other = self.lookup()
            if self.pairs(frame, other) > MOST_ROWS[w.size]:
                raise IndexError
            if not isinstance(w.names[other], pd.DataFrame):
                other += ".repartition(npartitions=1)"
            return f"{frame}.map_partitions(joined, {other}, 'k', align_dataframes=False)"
        return w.one(
            f"{frame}.map_partitions(overwrite, meta={frame}._meta, enforce_metadata=False)",
            f"{frame}.map_partitions(overwrite)",
            f"{frame}.map_partitions(numbered)",
            f"{frame}.map_partitions(lambda part, n: part.iloc[::n], {w.one(-1, 2)})",
            f"{frame}.map_partitions(lambda part, n: part.assign(n=n), {frame}.k.count())",
        )

    def windowed(self, frame):
        w, number = self.w, self.of(frame, "iuf")
        group = f"{frame}.groupby({self.key(frame)!r})"
        marks = w.names[frame].divisions
        return w.one(
            f"{frame}.assign(y={frame}[{number!r}].rolling(3, min_periods=1).mean())",
            f"{frame}.map_overlap(lambda part: part.shift(1), 1, 0)",
            f"{group}[{number!r}].transform('sum', meta=('y', 'f8')).to_frame('y')",
            f"{group}[{number!r}].{w.one('cumsum', 'cumcount', 'shift')}().to_frame('y')",
            f"{frame}.loc[{frame}.divisions[{w.randrange(len(marks))}] :]",
            f"{frame}.categorize(['j']).pivot_table('k', 'j', {number!r}, 'sum')",
            f"dd.get_dummies({frame}.categorize(['j']), columns=['j'])",
        )

    def other(self, frame):
        w = self.w
        last = w.names[frame].npartitions - 1
        return w.one(
            f"dd.concat([{frame}, {w.choice(self.frames)}])",
            f"{frame}.categorize([{self.key(frame)!r}])",
            f"{frame}.assign(e={frame}[{self.of(frame)!r}].astype('str').str.split('w')).explode('e')",
            f"{frame}.explode({self.of(frame, 'O')!r})",
            f"{frame}.partitions[{[w.randint(0, last) for _ in range(2)]}]",
            f"{frame}.sample(frac=0.5, random_state=1)",
            f"{frame}.melt(id_vars=['k'], value_vars=[{self.of(frame, 'iuf')!r}])",
        )

    # Answers

    def answer(self):
        w = self.w
        frame = self.frames[-1] if w.chance(0.85) else w.choice(self.frames + self.tables)
        with contextlib.suppress(IndexError):
            ways = [self.rows_of, self.rows_of, self.summary, self.written] * 3
            ways += [self.sorted_rows] * 2
            w.add(w.one(*ways, self.rewritten)(frame))

    def rows_of(self, frame):
        return self.w.one(
            f"see({frame}.compute())",
            f"see(gathered({frame}))",
            f"see(batches({frame})); see({frame}.compute())",
            f"see(dask.compute(*{frame}.to_delayed()))",
            f"see(dask.compute(*{frame}.persist().to_delayed()))",
            f"see(dask.compute({frame}, {self.w.choice(self.frames + self.tables)}))",
            f"see({frame}[{self.w.some(self.w.names[frame].columns)}].compute())",
            f"see({frame}.map_partitions(looked_at, meta=(None, object)).compute())",
        )

    def sorted_rows(self, frame):
        """Where partitions end depends on a hash of all that the frame was made from."""
        by = self.w.one(self.key(frame), *[self.of(frame, "f")] * 2)
        return f"see(dask.compute(*{frame}.sort_values({by!r}).to_delayed()))"

    def summary(self, frame):
        w, number = self.w, self.of(frame, "iuf")
        total = w.one("sum", "mean", "std", "min", "nunique", "count", "describe", "idxmax")
        return w.one(
            f"see({frame}[{number!r}].{total}().compute())",
            f"see({frame}.select_dtypes('number').{w.one('sum', 'mean', 'var')}().compute())",
            *[f"see({self.totals(frame)}.compute())"] * 3,
            f"see((len({frame}), {frame}.head(4, npartitions=-1), {frame}.tail(2)))",
            f"see({frame}.nlargest(7, {number!r}).compute())",
            f"see({frame}[{self.of(frame)!r}].unique().compute())",
            f"see({frame}[[{number!r}]].to_dask_array(lengths=True).sum(axis=0).compute())",
        )

    def written(self, frame):
        w, path = self.w, f"OUT + '/{self.w.name('o')}'"
        parquet = w.options(
            0.2,
            write_index=[False],
            compression=["zstd", None],
            write_metadata_file=[True],
            schema=[None],
            row_group_size=[50_000 if self.is_large else 10],
        )
        text = w.one(
            *[f"to_parquet({path}, storage_options=SO{parquet})"] * 3,
            f"to_parquet({path}, storage_options=SO, partition_on=['j'])",
            f"repartition(npartitions=1).to_parquet({path}, storage_options=SO{parquet})",
            f"to_csv({path} + '/*.csv', storage_options=SO{w.options(index=[False])})",
            f"to_csv({path} + '/all.csv', single_file=True, storage_options=SO)",
            f"to_json({path} + '/*.json', storage_options=SO)",
        )
        return f"{frame}.{text}; see(files({path}, SO))"

    def rewritten(self, frame):
        """A reader must see what the latest write left."""
        w, path = self.w, f"OUT + '/{self.w.name('o')}'"
        if w.chance(0.3):
            write, again = f"to_csv({path} + '/*.csv', storage_options=SO", ""
            read = f"dd.read_csv({path} + '/*.csv', storage_options=SO, dtype='str')"
        else:
            write = f"to_parquet({path}, storage_options=SO"
            again = w.one("", ", overwrite=True", ", append=True, ignore_divisions=True")
            read = f"dd.read_parquet({path}, storage_options=SO)"
        seen = f"see({read}.compute())"
        changed = f"{frame}.map_partitions(lambda part: part.iloc[::-1])"
        return f"{frame}.{write}); {seen}; {changed}.{write}{again}); {seen}"


class _OfOddFiles(_Program):
    def source(self, is_table):
        text = odd_sources.source(self.w)
        return text and self.keep(text)
