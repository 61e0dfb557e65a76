# A restart for memory repeats a committed row, and a running child's

Status: fixed

- **Found by:** an independent test of restarted scripts and restarts for memory
- **Showed as:** With no fault, four tasks that did not fit together each committed a row to SQLite and kept the connection. Some rows were there twice. So were rows that went to a file that was still open, and those of children that were still running.
- **Cause:** A write to an open file counts as an effect only when the file is closed. A parent's worker hears of a child's effect only when the child ends, and a running child is called off.
- **Fix:** A write to a database's log, and an append outside `logging`, count as they happen. A running child's first effect is passed to its elders.
- **Test:** `tests/cluster/test_committed_rows.py`, `tests/cluster/test_memory_restarts.py`
