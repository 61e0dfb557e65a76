# Another writer tears a paged task's long append, and the task succeeds

Status: fixed

- **Found by:** an independent test of the gate's reads and writes
- **Showed as:** Another process's line landed within a record of 350 MiB: in 3 of 3 tries with `fwrite` to an unbuffered stream, and in 5 of 40 with `write`.
- **Cause:** `fwrite` in `gate/transfers.c` never calls `note_written`. That takes the first piece's end from a later `fstat`, which may already include the other's bytes.
- **Fix:** The file's size is taken before the first piece, and `fwrite` checks its pieces too.
- **Test:** `tests/cluster/test_transfer_endings.py::test_a_long_append_to_an_unbuffered_stream_is_whole_or_fails`
