# A result that had left a slow machine was still made again for it

Status: fixed

- **Found by:** an independent run of the fault harness, with seed 8071335, which failed `needless-run` and `redone` now and then
- **Showed as:** A machine with a slow disk and link is late, and its results are being moved off it. Five that had just reached a healthy machine had a spare run all the same. The manual allows that only for what a slow machine has.
- **Cause:** Spare runs were chosen by the tasks in the late machine's backlog, wherever their inputs were by then.
- **Fix:** Only an input that the late machine still has is made again. The other tasks move as any do.
- **Test:** `tests/scenarios/test_spare_runs.py::test_a_part_that_has_moved_to_a_sound_machine_is_not_made_again`
