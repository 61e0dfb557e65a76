# Cutting only what is listed as exact

## The problem

Batches ran every step that was not a known exception, and the filters that go file by file had a
second list. Each type that nobody had thought of was silently wrong: a join on Arrow's integers lost
44% of its rows, and `isin` of a frame's own column found 11 million orphans for 1,000. pandas often
chooses its way by all of a column:

| It looks at | For |
|---|---|
| Whether there are over a million rows | `isin`, and numexpr's arithmetic |
| Whether any row is null | Hashing, casting, mapping or de-duplicating Arrow's and nullable integers, which then become floats |
| Whether any text is not ASCII, or has a newline | Which engine runs a pattern with `\w`, `\d`, `\b` or `$` |

## The options

| Option | Why not, or why |
|---|---|
| Add each find to the exceptions | That is how it came about |
| List only NumPy's types and text | Every oversized job that reads with `dtype_backend="pyarrow"` would be paged, and a paged join can fail |
| List operations with types, and check Dask's `meta` | A `meta` is often wrong, as for integers with nulls in a later file. `isin`'s values may not be known yet |
| **List them, and check a step's real inputs** | Chosen. It is done once for each step and pass, and needs no row's value |

`dask_compat/exact.py` has the table, and `by_row.py` says which of Dask's expressions is which row.
A step that fails its check runs on the whole, after the steps before it have run in batches. Like
files all pass a check or all fail it, so their tasks agree on which has the rows. Any error in a
cutter leaves its task whole, unless it is for memory or a file.

## How a row gets in

`tests/batches/test_exact.py` runs each operation on 31 columns with one null and one text that is not
ASCII, in parts and whole. It lowers pandas' limits of a million rows, unless `EXACT_ROWS=1100000` is
set. It also gives 13 programs a small cap and compares them with Dask's own, for each type if
`BATCH_ROUNDS=15`. Writing it found three more differences:

- `duplicated` rounds Arrow's integers past 2⁵³, but only beside a null.
- Dask calls the series' own `get` or `replace` on a part whose objects are not text.
- pandas 2.2 drops the labels in `isocalendar` of Arrow's times.

## What it costs

Nothing for work that fits. In an oversized partition these now run whole, and so may be paged: `isin`
with a null, those patterns, arithmetic on objects, casts to or from categories, and keys that are
decimals, bytes or lists. Unfinished pipelines of 0.5 have no checks, so their steps run whole too.
