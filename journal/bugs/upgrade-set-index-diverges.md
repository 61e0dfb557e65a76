# A frame with a nullable column that 0.2 or 0.3 made may raise `ResultDiverged` when it is made again

Status: stated limit

- **Found by:** an independent test of the operator's tools
- **Showed as:** Seeded frames with an `Int64` column were given `set_index` and published under 0.2
  or 0.3. After an upgrade and the loss of all disks, 1 or 2 of 9 raised `ResultDiverged`, for a
  partition that varied. No answer was wrong.
- **Cause:** Those releases recorded only a hash of the pickle, and the pickle depends on what the
  process did before. pandas has one `Int64Dtype` for the whole process, which is pickled with its
  `_cache` of the properties read so far. The two pickles of a failing partition differed only there:
  one had `numpy_dtype`, and the other `kind` too, which an unrelated `concat` had read. Since 0.4 a
  result's meaning is recorded, which leaves caches out.
- **The old releases have it too:** With one worker, a run of one such `concat` before the dataset was
  first made, or before it was made again, gave these results (one run each):

  | Made by, then again by | No `concat` | Before the first | Before the second | Before both |
  |---|---|---|---|---|
  | 0.2, 0.2 | Made | Diverged | | |
  | 0.3, 0.3 | Made | Diverged | | |
  | 0.3, today's | Made | Diverged | Diverged | Made |
  | Today's, today's | | Made | | |

- **Tried:** Looking for one state of the cache to give such tasks. There is none, as the table shows:
  0.3 recorded both, and emptying the cache would mend the third column and break the fourth. The
  folder does not say which properties had been read, or in what order. What is left is to try every
  order of every set of them, for each dtype, against the recorded hash. That was not built.
- **Way round:** After the upgrade, unpublish such a dataset and drop its futures. Then compute it from
  its source and publish it again.
- **Independent review:** Confirmed. The old hash covers state that was never recorded, and those releases fail in the same way themselves. Accepting another hash would be a guess. The changelog's upgrade steps state it.
- **Test:** `tests/upgrade/test_later_pandas.py::test_only_under_03_a_nullable_column_depends_on_other_work`
