# A finished insert was redone from another sample

Status: fixed

- **Found by:** killing a worker while `delayed` tasks put unseeded partitions into PostgreSQL
- **Showed as:** 240 rows for 120, with no error, in four runs of four.
- **Cause:** A lost input came out differently, so all that was made from it was redone. Nothing had
  marked the inserts, as the gate sees only files.
- **Fix:** A task that returned `None` stands as a marked one does, and SQLAlchemy's statements that
  change rows leave the mark. The job now raises `ResultDiverged`.
- **Not done:** Letting every small result stand. Each partial sum would then fail an unseeded graph.
  So a task that calls a driver itself and returns a count is still redone, unless it is `once`.
- **Test:** `tests/cluster/test_unseen_effects.py`
