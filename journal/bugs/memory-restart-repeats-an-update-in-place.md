# A restart for memory repeats an update of a file that is still open

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** With no fault, two tasks that did not fit together each added 1 to a dataset of an HDF5 file, flushed it, and went on. One file ended at 2. So it was with `np.memmap`, and with `pwrite` to a file opened `"r+"`. A task that claimed its work with `os.mkdir` found its own claim, and skipped the work. The futures succeeded, with only the general warning.
- **Cause:** Appends and databases' logs [count as they happen](memory-restart-repeats-a-commit.md), but any other write counts only when its file is closed, and `mkdir` never does.
- **Fix:** Any change to a file bars an optional restart as it begins: making, writing or truncating it, or a shared map that can be written. So does making a folder. Only `logging`, nameless files, locks and caches are exempt. Counting only older files was tried first, and repeated the rows of a new file with a random name. A new one stops counting when it is removed. Such a task is paged instead, even if the map was only read.
- **Test:** `tests/cluster/test_updates_in_place.py`
