# Categories in a shuffle

## The problem

30 CSV files, each with 30,000 categories of its own, took 25 to 32 s to merge, and 0.9 s as text. They
exchanged 0.88 GiB for 0.09. A source's categories were in the layout of each of its pieces, and each
output then united them all. Both costs were inputs times outputs.

## Options

| Option | Outcome |
|---|---|
| Send a piece only the categories that it uses | Not exact: Dask's output has the unused ones too |
| Unite them before the shuffle | Every source would be stored, or read twice, before any was cut |
| **A source sends its own once, as a note. One task unites the notes** | The exchange's own wait for all blocks covers it. 0.05 GiB, and 4.7 s on four cores that two other clusters shared |

A piece has its source's own codes, and the union has each source's places in it. The column's place in
the frame is kept by a blank of the expected type, so that sources look alike and join as one run.

Dask gives an output the categories of only those sources that sent it rows. If that is not all of them,
the output picks theirs out by their places, which are integers.

## What is left

Past 32 partitions Dask shuffles in stages, and an output's categories depend on the rows that it met
on the way. Each stage's small exchanges share their own union, so a second-stage source sends its whole
group's categories. That is the square root of the partitions less than before, and not one dictionary.

Ordered categories, objects and times travel as before: pandas may refuse to unite them, or infer a type.
