# A copy that had to be made kept a worker's tasks from ever starting

Status: fixed

- **Found by:** the simulator, with `--webs --seed 14`. It was in no release.
- **Showed as:** A worker was asked for a large copy while its queued tasks' inputs filled its memory.
  It spilled those inputs and read them back for ever, and ran nothing.
- **Cause:** Clearing idle processes for such a copy used every means of freeing memory, and one of
  those spills queued tasks' inputs. The queue then took the room before the copy could.
- **Fix:** Those inputs stay in memory. The copy waits for their tasks, or is declined.
- **Cost:** none
- **Test:** `tests/sim/test_webs.py::test_a_seed_is_clean[14]`
