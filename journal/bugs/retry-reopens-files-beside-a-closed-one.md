# A retry empties a returned file, if an earlier task closed another in the same result

Status: fixed

- **Found by:** an independent test of the fix for [files that can't be rewound](retry-cannot-rewind-its-file.md)
- **Showed as:** A task returns a file to read and a file opened with `w+b`. A second copies one to the other, and closes the first. A third raises and is retried. The output is left empty, and the retry gives `ResultDiverged`. Before that fix, it answered.
- **Cause:** `closed` in `task/staying.py` has the whole result made again, whichever task closed the file, and whatever else the result holds.
- **Fix:** Only a file that the task itself closed counts, and a result that holds a file open for writing is never made again for a second run. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** An iterator in such a result [stays spent](retry-skips-rows-beside-an-output.md), as in 0.3.
- **Test:** `tests/cluster/test_used_values.py::test_the_output_keeps_its_rows`
