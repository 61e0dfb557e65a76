# A second run still fails on some binary files that can't be rewound

Status: fixed

- **Found by:** an independent test of the fix for [files that can't be rewound](retry-cannot-rewind-its-file.md)
- **Showed as:** A retry gives `ValueError` if the first run closed a returned `r+b` file, and `UnsupportedOperation` for a `BufferedReader` around gzip of a pipe. Before files were put back, both answered. A task that closed an `rb` file and succeeded gives `ValueError` when its result must be made again, as it did then too.
- **Cause:** A writable file is never opened again, only the outermost layer is checked for gzip, and closed files are reported only by a task that raises.
- **Fix:** [Takers are counted](../live-objects.md#second-runs), and types ignored: the value is made again for its only taker, and otherwise the second run fails by name.
- **Cost:** A retry on a shared connection or file fails, unless its maker is marked `repeatable`.
- **Test:** the last three in `tests/cluster/test_used_values.py`
