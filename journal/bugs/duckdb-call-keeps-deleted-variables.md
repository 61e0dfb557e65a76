# A call to DuckDB keeps its caller's deleted variables alive

Status: fixed

- **Found by:** an independent test of the fixes to the fence
- **Showed as:** With no fault, a task calls a DuckDB connection's `execute`, and then deletes a
  variable. The object lives on. A file that was to be closed by `del` reads as empty, with no error.
  After `del connection`, opening the database with `read_only=True` raises `ConnectionException`.
  Both work in 0.4. Seen on Python 3.11.
- **Cause:** `task/effects/databases._among_callers_names` reads the caller's `f_locals`. Before Python 3.13
  that leaves a copy of all its variables on the frame. Since 8a0470e3 first runs are wrapped too.
- **Fix:** The copy is emptied, unless the caller holds it as `locals()`.
- **Cost:** None.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** None: DuckDB's calls are no longer wrapped
