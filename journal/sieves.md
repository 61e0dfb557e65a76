# Sifting a merge's large side

## The problem

A table of eight partitions is too many for Dask to broadcast, so both sides are shuffled. When it
matched an eighth of the rows, the other seven eighths were still cut, stored, spilled, sent, joined
and looked up. That was 9 of the night's 22 core-seconds at a quarter of its size.

## The design

A Bloom filter of the small side's keys is a hot input of the large side's sources. With four bits of
one word for each key, and 11 bits a key, 14.0% of rows passed where 12.5% matched. Sifting 1.35
million rows takes 17 ms, or 27 with text keys. A sample of 2,048 rows comes first, so a partition
whose rows all match pays almost nothing.

| Where the keys come from | For | Against |
|---|---|---|
| **The small side's sources** | The shuffles stay as they are | Each source is stored once more |
| Its shuffled outputs | Each can see whether its keys repeat | They can't be left unopened, so a skewed one can't be cut |
| A section of its blocks | Nothing more is stored | The exchange's two hops would have to carry it |

**Slots would idle** while the small side is read, which is a loss when all rows match. So the last
partition for each slot does not wait for the sieve. A merge is not sifted if that is over half.

## Keeping the result exact

I assumed that dropping unmatched rows could not show. It can, in four ways.

| What shows | Answer |
|---|---|
| An output's types depend on which sources sent it rows, and its layout on whether they sent several | Each source still sends each output up to two unmatched rows |
| If a merge drops no row, pandas does not copy its columns | The same rows |
| Another source's floats can turn this one's integers into floats, which then match more | Numbers are hashed as floats |
| pandas 2.2 disorders a merge that drops as many rows as it repeats, and ignores all-null pieces when it chooses a type | Nothing is sifted before pandas 3.1 |

The sifted side's tasks have new keys, since another graph may want the whole shuffle.

## Figures

At full size, with 16 cores and 8 GiB, the night took 16.9 and 17.0 s against release 0.5's 26.0, and
wrote 2.2 to 2.5 GiB against 6.6. Reads of S3 had changed too, and each merge then still measured its
small side with pandas. The sieve was ready only 5.9 s after the first task, since Dask joins the
table's eight files into four tasks of 390 MiB.

Those files are now read apart, as local ones were under `compute`. Each task then fetches its
neighbours' footers, so on S3 that is done only while partitions are fewer than slots, and have at most
eight files. The sieve is ready 2.6 to 4.1 s after the first task, where it took 7.0 in the run before,
and no task is stopped for memory. With [cheaper merges](lookup-tables.md#what-a-whole-night-found) the
night went from 18.6 s to 13.2 and 15.5.

On a join whose rows all match, the first stage took 6.0 s with a sieve and 5.5 without, in one pair
of runs on a busy machine.

## The rules in detail

### When a merge is sifted

If a merge will drop the rows of its large side that match nothing, most of them are dropped before
they are shuffled. The small side is read first, and a Bloom filter of its keys, called a *sieve*,
is copied to the workers. It takes 11 bits a row. The result is the same. This needs:

- pandas 3.1 or later, and a merge on columns of numbers, times or text;
- a large side with at least 32 partitions, two for each of the cluster's slots, and four for each
  of the small side's;
- sides with no source in common, and a small one with at most a row for each 24 bytes of the cap.

One partition for each slot, and at least 16, goes unsifted while the sieve is being made. So does
any of which over three quarters would pass.
