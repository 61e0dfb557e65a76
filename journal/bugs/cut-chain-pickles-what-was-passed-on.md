# A chain that is cut between tables loses what a pickle leaves out

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** An object whose `__getstate__` drops a field goes through two delayed steps, each with a shared table of its own. The last step finds the field gone. One machine keeps it, and so did 0.5, which ran the chain as one task. A result with two users loses it in both versions.
- **Cause:** Every result is pickled, and a chain was [cut between tables](../several-tables.md) whatever passed between its steps. A dataframe's objects lost their fields in the same way.
- **Fix:** A chain is cut only where its `meta` is a plain pandas frame or series whose columns and index have listed types, none of which holds objects. [A wrong `meta` is believed](cut-chain-believes-a-wrong-meta.md). Nothing shows what a delayed call returns, so those chains are one task again, as in 0.5, and [may reload their tables](arrays-steps-keep-their-tables-together.md).
- **Test:** `tests/libraries/test_what_pickles_leave_out.py`
