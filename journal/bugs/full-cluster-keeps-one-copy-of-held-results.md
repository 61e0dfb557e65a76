# A full cluster keeps a small held result on one machine only

Status: open

- **Found by:** a check of the promises under load
- **Showed as:** A small frame was persisted, and written over its own source. One worker was killed,
  and the frame gave `ResultDiverged`.
- **Cause:** Its second copy goes only to a worker under half full, and either copy is dropped when its
  space is wanted. `replicate` is the way out.
- **Fix:** None yet. Commit 550af4bd made the copy even if it had to be spilled, and refused its drop.
  That was undone: a worker whose disk then filled up could not get rid of such copies, and failed the
  15th of 24 results that fit before. A worker never offers a copy again once it has been told to keep
  it. It must do so when its disk fails, and the scheduler must know of that failure by then.
- **Cost:** none
- **Test:** `tests/core/test_second_copies.py::test_a_small_held_result_stays_on_two_machines_when_its_space_is_wanted`
