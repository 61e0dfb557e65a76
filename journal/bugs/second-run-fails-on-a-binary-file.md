# A second run still fails on some binary files that can't be rewound

Status: open

- **Found by:** an independent test of the fix for [files that can't be rewound](retry-cannot-rewind-its-file.md)
- **Showed as:** A retry gives `ValueError` if the first run closed a returned `r+b` file, and `UnsupportedOperation` for a `BufferedReader` around gzip of a pipe. Before files were put back, both answered. A task that closed an `rb` file and succeeded gives `ValueError` when its result must be made again, as it did then too.
- **Cause:** A writable file is never opened again, only the outermost layer is checked for gzip, and closed files are reported only by a task that raises.
- **Fix:** not tried
- **Cost:** none
- **Test:** the last three in `tests/cluster/test_used_values.py`
