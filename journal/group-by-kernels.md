# Numbering and adding up a group-by's rows

## The problem

The lake night groups 128 partitions of 1.35 million rows by one of 200,000 customers. That took 27 to
42 of its 180 to 240 core-seconds, though one partition alone on a quiet core takes 60 ms. A profile
had nearly all of it at four loads from memory. pandas sizes its hash table by the rows, so 200,000
keys lie scattered over 32 MB. Each sum then touches four arrays of groups, one after another. With 16
cores sharing a cache, nearly every touch misses.

## Options

| | Why not |
|---|---|
| Arrow's group-by, `np.bincount` or `np.add.at` | They add without compensation, so the last bits differ |
| Sorting rows by group first | A sort costs more than the misses |
| Our own function in Dask's first step | It misses the later steps, and group-bys in users' functions |
| **Replacing three of pandas' inner functions in task processes** | |

pandas still does all else, as it does for [merges](lookup-tables.md). Keys that span at most three
times the rows each get a place in an array. Others use the lookup index's buckets, which grow as they
fill. A sum keeps its total and its compensation side by side, and fetches them 32 rows ahead.

**The same bits.** Versions of pandas differ in what they do after an infinity, so a sum that is not
finite goes back to pandas. Each process also checks once that pandas still adds as we do.

## Figures

Milliseconds for 1.35 million rows, on one core of a busy machine: the best of three.

| Keys | Numbering: pandas, now | With two sums and a count | Two keys, three sums |
|---|--:|--:|--:|
| 200,000, dense | 31, 5 | 92, 21 | 283, 55 |
| 200,000, scattered | 92, 22 | 140, 37 | 332, 71 |
| All distinct | 146, 36 | 178, 52 | 302, 113 |
| Zipf | 22, 21 | 68, 32 | 106, 49 |
| 3,000, scattered | 10, 16 | 27, 37 | 66, 41 |

The last row lost, so pandas keeps keys that a sample shows to be under about 13,000. In the night, the
first step of the group-by fell from 32.0, 29.8 and 26.8 core-seconds to 10.7, 9.6 and 9.8. The night
itself went from 21.1, 18.9 and 20.2 s to 19.8, 17.7 and 19.8.

Means, minima and nullable columns are still pandas' own. [Text keys](text-kernels.md) came later.
