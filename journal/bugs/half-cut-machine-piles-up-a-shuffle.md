# A shuffle piles up on the few machines that still reach a half-cut one

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** One machine of eight took 157 to 178 of 256 outputs. On a large night that fills its disk.
- **Cause:** Only the readers that reach the sick machine don't wait, so they take the work. Placement weighs memory, and not disks.
- **Fix:** While most readers stand still with under half their share, a worker that keeps its whole share of the outputs takes no task, for at most 12 s. The fullest machine has 77 to 81. Waiting for the readers' reports was too late: it had 196 by then.
- **Test:** `tests/scenarios/test_half_sick.py::test_a_shuffles_outputs_do_not_pile_up_beside_a_machine_that_reaches_few_peers`
