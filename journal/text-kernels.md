# Numbering and sorting text

## The problem

We profiled eight nights of plain Dask calls over Parquet files and Zarr. Arrow's `dictionary_encode` was a seventh of all
tasks' time, under group-bys, `drop_duplicates` and `value_counts`. It waits for memory at each row, as
[pandas' tables do](group-by-kernels.md). Arrow's sort of text was slower still, at half a microsecond a row or more.
A group-by needs both, since pandas sorts its keys.

## Options

| For | Option | Outcome |
|---|---|---|
| Numbering | **The lookup index's hash and buckets, then comparing each row with its group's first** | No new C. If two texts share a hash, Arrow does the work |
| Sorting | Number the rows, and have Arrow sort the distinct texts | No gain when most are distinct |
| | NumPy's `argsort` of eight bytes, and Arrow for ties | That `argsort` alone took as long as all of the sort below, and URLs would all tie |
| | **A stable radix sort in C, of seven bytes at a time** | 85 lines. A stable order is unique, so it is Arrow's |

They replace `factorize`, `unique`, `value_counts` and `argsort` of pandas' Arrow arrays, in task processes only.
`duplicated` uses the numbering of integers that was there already.

## Figures

Milliseconds for a million rows on a busy core, the best of two: pandas, then now.

| Distinct texts | `factorize` | `argsort` | `value_counts` | `drop_duplicates`, with an integer | A group-by's sum |
|---|--:|--:|--:|--:|--:|
| 500 | 15, 15 | 411, 64 | 17, 18 | 59, 54 | 24, 23 |
| 4,000 | 24, 29 | 558, 76 | 24, 33 | 110, 98 | 35, 37 |
| 20,000 | 30, 29 | 462, 100 | 32, 32 | 105, 98 | 43, 38 |
| 200,000 | 171, 43 | 616, 163 | 201, 53 | 285, 116 | 228, 78 |
| Nearly all | 220, 46 | 536, 156 | 240, 104 | 405, 145 | 1,042, 234 |
| The same, sorted | 301, 66 | 135, 60 | 362, 132 | 422, 169 | 264, 188 |
| Zipf | 245, 78 | 801, 68 | 208, 78 | 298, 152 | 542, 158 |
| URLs | 359, 96 | 1,681, 276 | 448, 160 | 506, 244 | 2,401, 471 |

Arrow keeps columns in which a sample has under 3,000 texts. The row of 4,000 loses a little, but the integers' higher
limit left Zipf keys to Arrow too. A sort takes 24 bytes a row more while it runs.

Whole nights on 48 million lines of `benchmarks.joins`, whose product has 6 million values. Four workers of four slots
and 2 GiB, on a quiet machine, in turn. Seconds:

| Night | Without | With |
|---|--:|--:|
| Sort by product | 11.8, 10.9, 9.9 | 4.6, 5.2, 5.0 |
| Group by product | 3.2, 3.2, 3.4 | 1.9, 2.2, 2.2 |
| `value_counts` of product | 5.8, 6.0, 5.9 | 3.5, 3.9, 4.1 |
| `drop_duplicates` of order and product, then a count | 15.2, 14.2, 14.0 | 10.4, 11.1, 11.2 |
| Distinct orders for each of 500 notes | 3.0, 3.0, 2.9 | 2.4, 2.4, 2.7 |
| Three joins, which use none of this | 4.8, 4.5, 5.1 | 4.6, 5.1, 4.9 |
| A join with a group-by on integers, likewise | 3.8, 3.6, 3.6 | 3.5, 3.6, 3.9 |

## Finding a sort's partitions

The next profile had a third of the sort's night in `searchsorted`, which makes an object of every row. A binary search
of Arrow's bytes takes 55 ms for a million rows and 49 divisions, against 437. UTF-8 sorts as Python's strings do. NumPy's
answer for unsorted divisions depends on the row before, so those are left to it. The table above is from before this.
