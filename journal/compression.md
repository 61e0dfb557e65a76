# Compression was a setting, and off

[The packed tier](packed-tier.md) has replaced it.

## The question

Where a link or a disk is the limit and cores are idle, compression raises that limit. It could be
on by default only if it never cost more than noise.

## The codec

Pieces of 256 KiB on one core of a busy machine: the share of the size that is left, and MiB/s to
compress and to expand.

| Column | LZ4 | zstd, level 1 | zstd, level -3 |
|---|---|---|---|
| Random 64-bit words | 1.00, 2,726, 8,396 | 1.00, 2,588, 6,936 | 1.00, 2,886, 13,449 |
| Normal floats | 1.00, 4,238, 10,480 | 0.96, 897, 1,159 | 1.00, 4,101, 8,681 |
| Integers under a million | 0.59, 618, 2,871 | 0.44, 286, 701 | 0.38, 471, 1,253 |
| Integers under 64 | 0.37, 909, 2,924 | 0.12, 425, 752 | 0.37, 455, 818 |
| Prices | 0.57, 506, 2,739 | 0.39, 218, 717 | 0.44, 286, 1,225 |
| Short repeated text | 0.26, 657, 2,097 | 0.20, 352, 1,046 | 0.26, 399, 937 |

zstd is smaller, but a core's speed is the limit on all but very slow links, so we chose LZ4.

## What it gains

MiB/s of plain bytes, off and on, best of two or three. Links were network namespaces with a rate
limit, under TLS, carrying eight results of 32 MiB. A slow disk was a real one whose calls were made
to last, with one writer. The host had twice as many busy threads as cores, which favours "off": a
core then packed about 400 MiB/s.

| | Random words | Under a million | Under 64 |
|---|---|---|---|
| Link of 100 MiB/s | 99, 96 | 98, 135 | 99, 204 |
| Link of 250 MiB/s | 240, 199 | 241, 114 | 242, 148 |
| Link with no limit | 254, 233 | 344, 70 | 307, 113 |
| Writing at 100 MiB/s | 99, 100 | 100, 95 | 100, 173 |
| Reading at 100 MiB/s | 98, 97 | 98, 129 | 97, 184 |
| Writing at 250 MiB/s | 245, 244 | 244, 167 | 245, 201 |
| Reading at 250 MiB/s | 232, 217 | 235, 230 | 229, 289 |
| Writing with no limit | 979, 744 | 700, 187 | 1,369, 242 |

It wins at 100 MiB/s and loses from 250, so it is off. Sampling keeps its cost small on data that
does not compress. Packing on other threads while the last piece moves would shift that line, at the
price of the cores that tasks want; it was not built.

## On disk

A packed result keeps its whole place in the spill file and marks itself in its first page. So the
ledger and the catalogue are unchanged, and an old folder opens as it is; it saves time, not space.
Blocks stay plain, because their sections are read where they lie. A task that maps an input
from disk first expands it into a nameless file, which costs a write but no memory.
