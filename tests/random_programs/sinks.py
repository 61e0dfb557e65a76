"""Writes the last lines of random programs, which could take a partition's rows a few at a time."""


def answer(w, frame, of):
    """`of` chooses one of the frame's columns, given NumPy's kinds."""
    return w.one(_counted, _counted, _pivoted, _as_text, _as_text, _in_folders, _moved)(
        w, frame, of
    )


def _counted(w, frame, of):
    column = f"{frame}[{of(frame)!r}]"
    counts = w.options(sort=[True, False], ascending=[True], dropna=[False], normalize=[True])
    words = f"{column}.astype('str').str.{w.one('split()', 'split(str(1))', 'findall(str(2))')}"
    return w.one(
        *[f"see({column}.value_counts({counts[2:]}).compute())"] * 3,
        f"see({words}.explode().{w.one('value_counts', 'to_frame', 'nunique')}().compute())",
        f"see((len({frame}), {column}.count().compute(), {frame}.count().compute()))",
        f"see({w.one(frame, column)}.head({w.one(0, 1, 7, 500, -3)}, {w.one(1, -1)}))",
    )


def _pivoted(w, frame, of):
    index, values = w.one("k", of(frame)), w.one(of(frame, "iuf"), [of(frame, "f")])
    known = f"pd.CategoricalDtype({frame}.j.dropna().unique().compute().sort_values())"
    how = w.one("sum", "sum", "mean", "count", "first", "last")
    table = f"{frame}.assign(j={frame}.j.astype({known}))"
    return f"see({table}.pivot_table({index!r}, 'j', {values!r}, {how!r}).compute())"


def _as_text(w, frame, of):
    path, rows = f"OUT + '/{w.name('o')}'", w.one(frame, frame, f"{frame}[{of(frame)!r}]")
    name = w.one("'/*.csv'", "'/*.csv'", "'/*.csv.gz'", "'/all.csv', single_file=True")
    options = w.options(0.8, chunksize=[1, 7, 100]) + w.options(
        0.12,
        index=[False],
        header=[False],
        header_first_partition_only=[True],
        columns=[[of(frame)]],
        index_label=["row"],
        date_format=["%d/%m/%Y"],
        float_format=["%.2f"],
        na_rep=["-"],
        quoting=[1, 2],
        encoding=["utf-16", "utf-8-sig"],
    )
    return f"{rows}.to_csv({path} + {name}, storage_options=SO{options}); see(files({path}, SO))"


def _in_folders(w, frame, of):
    path, by = f"OUT + '/{w.name('o')}'", w.one(["j"], ["j"], ["j", "n"], ["n"])
    options = w.options(write_index=[False], write_metadata_file=[True], row_group_size=[50])
    rows = f"{frame}.assign(n={frame}[{of(frame, 'iuf')!r}] // 1 % 5)"
    write = f"to_parquet({path}, storage_options=SO, partition_on={by}{options})"
    return f"{rows}.{write}; see(files({path}, SO))"


def _moved(w, frame, of):
    by = list(dict.fromkeys([w.one("k", of(frame)), of(frame)]))[: w.one(1, 2)]
    step = w.one(
        f"drop_duplicates({w.one(by, None)}{w.options(keep=['last'], ignore_index=[True])})",
        f"shuffle({by}{w.options(npartitions=[1, 2, 40], ignore_index=[True])})",
        f"sort_values({by}{w.options(ascending=[False], na_position=['first'])})",
        f"set_index({by[0]!r}{w.options(npartitions=[1, 5])})",
        f"repartition(npartitions={w.one(9, 23)})",
    )
    return f"see(dask.compute(*{frame}.{step}.to_delayed(optimize_graph={w.chance(0.5)})))"
