# Task processes mix up their positions in a bare descriptor that is read and written

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** Set-up opens a file to read and write, with `os.open` or a C library. If it leaves the position at the end, slots that seek and read it may get each other's records, as in 0.3. If it leaves it elsewhere, slots that write without seeking overwrite each other.
- **Cause:** Seeks and reads were noticed only on Python's file objects. For other descriptors the position at the fork decided.
- **Fix:** The gate keeps the positions (gate/positions.c), at libc's calls, so one rule serves Python's files, bare descriptors and C's streams. The search for file objects and their patched methods are gone. Two related faults went with them: a seek released a `lockf` or `fcntl` lock, or stranded a `flock`, and a record that was placed at the file's end could be moved by another slot's. Code that makes system calls without libc, and `fscanf` with no earlier seek or read, still use the shared position.
- **Cost:** One or two `fstat` calls for each read, write or seek on such a file, and two more descriptors for it. Other files pay one comparison.
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_set_up_files.py::test_slots_read_one_descriptor_at_once`
