# Short forms for a shuffle's columns

## The problem

A night of several joins kept slots waiting for sections a quarter of the time, on one machine. It
spilled 22 GiB while its results never took more than 3.3 of the caps' 8. `python -m benchmarks.joins`
does the same. With 48 files on two workers of 2 slots and 1 GiB, slots waited for 38% of the time,
results peaked at 0.8 GiB, and 10.3 GiB were exchanged and spilled.

- **The wait is the disk's.** A gather reads spilled blocks, but a report counts it as a copy. The worst
  stage moved 470 MB/s, and `dd` got 505 from the same disk.
- **Results have under half of the cap** because the rest is in use: by the libraries, by each slot's
  two frames and their merge, and by sections that are being gathered.
- **So nearly every block is written.** Each join's blocks are four times that room, and none can go
  before its last section is read. No order of eviction can keep over a quarter of them.
- **Blocks were the only results that [are never packed](packed-tier.md)**, since their sections are
  read where they lie. Three quarters of their bytes were text.

So the way to wait less is to have fewer bytes.

## Options

| Option | For | Against |
|---|---|---|
| Gather more outputs at once | My first guess | Not built: the disk was already full |
| LZ4 or zstd for each section, as a block spills | Costs nothing while blocks fit | Not built: [0.69 for 1.7 s a GiB, or 0.59 for 3.9](packed-sections.md). It needs a second index, and saves no memory |
| **Encode each column as it is cut** | Also saves memory, copies, checksums and links | Is paid for even if all would fit |

A million rows, cut for 128 outputs and joined again, on one core:

| Column | Bytes a row, before and after | Milliseconds, before and after |
|---|---|---|
| Keys such as `sku-123456789` | 16.9, 6.8 | 28, 44 |
| 500 distinct notes | 21.7, 3.8 | 33, 36 |
| Prices in cents | 8, 3 | 7, 12 |
| Times in whole seconds of a month | 8, 3 | 8, 14 |
| Text with no pattern | 14.9, 13.9 | 23, 26 |
| Random floats | 8, 8 | 7, 8 |

Each byte that is left out also spares copies and checksums, so even in memory this comes out level.
These are all the runs, on four cores of a busy machine with a shared disk:

| `benchmarks.joins` | Seconds, before and after | GiB exchanged |
|---|---|---|
| The night above, by this change alone | 49.5; 32.0. Slots wait for 9% of it | 10.3, 4.8 |
| 16 files, which fit in memory, likewise | 9.6, 8.8; 8.2, 8.7 | 3.4, 1.5 |
| 48 files on 4 slots and 2 GiB, from the last release to today, with [faster merges](lookup-tables.md) | 55.9, 49.4; 23.7, 22.4 | 11, 4.8 |

The night's keys are numbered and its notes repeat, which suits these forms. Random numbers and free
text gain nothing. Nearly every block is still written once: that needs more room, and so smaller merges.

## What shaped it

- **A piece describes itself.** If sources that chose differently had different kinds of column, an
  output would be joined from many small frames, and not from one run.
- **The choice follows from a source's values alone**, so a block that is made again is the same.
- **An unopened output knows its plain size.** It is cut into slices by that, and codes can stand for
  a hundred times their bytes.
- **Tasks that a release stored cut as before**, since their blocks' checksums are on record.

## What failed

- Every nth row was first the sample. Days that came in turn then seemed to be three apart, the rule
  failed on the whole column, and nothing was saved.
- A dictionary for texts of four bytes saved 3 bytes a row for 15 ms. Short text is now left alone.
- Lengths, starts and sizes for packed text as NumPy arrays cost 13 ms more than writing them in the loop.
- Packing a word of text at a time took 7 ms more than packing pairs. Unpacking in strides saved 4, and was kept.

## The rules in detail

### The forms

| Column | Travels as |
|---|---|
| 64-bit integers and times | As few bytes as their range needs, in their largest common step, such as whole days |
| Floats with up to six decimal places | Integers |
| Arrow text with few distinct values | Codes |
| Other Arrow text | What follows its common prefix, at half a byte a character if that has at most 16 different ones |
| Categories that Dask does not know in advance | Codes. Each input's categories go once to one task, and the outputs share their union. Not if they are ordered, objects or times |
