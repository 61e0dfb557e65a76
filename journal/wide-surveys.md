# Surveys of wide shuffles

**Problem.** One exchange stands for all of Dask's stages, so a *survey* of the sources' notes tells
each output which types Dask's concatenations would have given it. Two things in that grew with
sources times outputs.

- Each note had a byte for every output, and one task took all notes. At 300,000 by 300,000 it would
  take 12 GiB and need 12 more, after all the input had been read. On workers of 256 MiB, 1,500
  sources and 300,000 outputs failed with `TaskMemoryError`.
- Arrow reads a column of integers as floats in any file where it has a null. Each output then
  repeated Dask's concatenations over all sources, in pandas: 14 s for one output among 30,000, and
  55 s among 100,000.

## What was built

1. **A note leaves out the last stage.** An output counts its own pieces, and follows that step itself.
2. **Notes are summed up in parts** of at most 1,024. Dask's steps only ask whether a *group* has rows
   for a node. That is 32 bits for each partition and stage, where a row of bits for each source was
   kept before. Which sources reach a node alone, and which floats lie by rows, follow from the same sums.
3. **Two types are joined at once.** If each column has at most two types, and their common type
   absorbs both in any order, a value is cast at most once, whatever its path. The survey tests that
   on empty frames. An output then finds which forms it meets, with NumPy, and concatenates once.
4. **The second hop makes one piece for each form.** Otherwise one odd file in twenty breaks each
   group into 80 pieces, each with a pickled form. Such a piece says that it is out of order.

Seconds are CPU, for one task, on a busy machine. Sources have a million rows of 16 columns. The
earlier figures are from the review that found the faults, on the same shapes.

| Sources × outputs | | Before | After |
|---|---|---|---|
| 300,000 × 300,000 | A note | 42 KiB | 277 bytes (by 1) |
| | Most that one task takes, and works in | 12,299 and 12,157 MiB | 5 and 78 MiB |
| | The survey, while every output waits | 24 s | 0.08 s for each of 521 parts, then 0.4 s |
| 100,000 × 300,000 | Most that one task takes, and works in | 5,212 and 4,787 MiB | 11 and 21 MiB (by 2) |
| | The survey | 66 s | 0.7 s for each of 103 parts, then 0.1 s |
| The same, one file in 10,000 odd | What every output takes | 3,649 MiB | 1.8 MiB (by 2) |
| One file in twenty odd: 3,000 | One output | 2.0 s | 0.32 s (by 3 and 4, not timed apart) |
| 30,000 | | 14 s | 0.35 s |
| 100,000 | | 55 s | 0.64 s |
| 300,000 | | 165 s, estimated | 0.23 s |

The spread in the last rows is the machine's. Alike sources take 0.05 s. On real workers, a partition
with nulls in one file of twenty cost 42 ms among 150 and 40 ms among 600.

## What is left

- **If Dask cuts its last nodes again,** as for a merge's smaller side, a note still has a bit for
  each output: 12 KB in the second shape above. Other outputs' rows pass those nodes and can change
  their types, and a source can't know whether any other will be sparse. So exactness needs those
  bits. They compress to no more than a few bytes a row, and no task takes more than 1,024 notes.
- Three types in a column, or unlike categories, columns or index types, still repeat every step.
- Sources with under 64 runs of rows keep an outline each in the survey, if some index is a range.

## Options that lost

| Option | Why not |
|---|---|
| Only shorten the notes | 79 MiB in the first shape, but 1,112 in the second, and sparse sources don't compress |
| Sum notes up in the second hop, with no new tasks | Its groups are not Dask's. An index's samples can be merged only within one of Dask's groups, as only there is no label cast |
| Work out each node's type in the survey | Ten nullable columns give hundreds of forms, and thousands of distinct concatenations |
| Trust the survey to know that pieces are mixed | A block that is made again may pickle its form otherwise. A wrong verdict would reorder rows silently, so the piece says it itself |

**A wrong step.** The first summing kept a view of each note's unpacked bits, and so needed 316 MiB
for 1,024 notes. The case on workers of 256 MiB found that.

Blocks and surveys that 0.5 stored are read as they are. A new survey has the same meaning as the old.
