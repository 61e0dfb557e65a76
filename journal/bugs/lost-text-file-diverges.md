# A returned text file that is open for reading and writing can't be made again

Status: stated limit

- **Found by:** an independent test of the fix for [lost writes](returned-text-file-loses-writes.md)
- **Showed as:** A task returns `open(path, "r+")` or `TemporaryFile("w+")`, a reader's result is fetched, and the worker is killed. The next reader fails with `ResultDiverged`. Before that fix it answered.
- **Cause:** The file now stays in its process, and no two stubs of such results are equal.
- **Fix:** Earlier tasks may have moved in the file or written to it, and opening it again may empty it. So it fails before that, [as a connection does](unpicklable-input-diverges.md), unless its maker is marked `repeatable`.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_it_is_opened_again`
