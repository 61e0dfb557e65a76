# A result of an unseeded input can fail with `ResultDiverged`, though its copy has survived

Status: fixed

- **Found by:** simulator seed 7,000,473, once a change to windows had moved its timing
- **Showed as:** An unseeded task with a side effect ran again after faults, and differed. Held results of its first version stood, as promised, but for one whose worker's port was blocked. With that mended, results that came only from the standing ones failed too. No wrong value was given.
- **Cause:** `Generations.refuse` let only *ready* results stand, and a copy that is out of reach is not ready while it is being made again. It also disputed all that came after those that stood, though a new task may take them.
- **Fix:** A held result stands if it has a copy on record, and the dispute stops there. One that was lost with its worker is still withheld. The simulator's check was right, and is unchanged.
- **Cost:** None. The seed had also stopped reaching the broadcast bug that it was first pinned for, so that has a test of its own now.
- **Test:** `tests/core/test_generations.py::test_a_copy_that_is_out_of_reach_stands_though_its_input_writes_and_differs`, `tests/core/test_generations.py::test_so_does_what_was_made_only_from_results_that_stand`
