# Large tasks that had used a plain socket were started side by side

Status: fixed

- **Found by:** an independent test of [the fix for repeated commands](command-is-repeated-for-memory.md)
- **Showed as:** Sixteen tasks each ask a server on a plain socket, and then take 350 MiB of a worker's 600. They could no longer give way to each other, yet were not made to take turns, as tasks that have written a file are.
- **Cause:** A worker learnt what such tasks need only from results that are marked as having had an effect. A plain socket marks none.
- **Fix:** It learns from every task that could not have started again. With no disk the first few can still fail, as after a written file. That error now says that a connection is enough.
- **Test:** `tests/core/test_paging.py::test_large_tasks_take_turns_if_their_like_could_not_have_started_again`
