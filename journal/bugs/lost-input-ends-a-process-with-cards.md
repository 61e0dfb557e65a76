# A process was ended for a lost input while cards were on offer to it

Status: fixed

- **Found by:** the simulator, `--seed 7500066`
- **Showed as:** "process 1 may have another task than its worker thinks". The process was waiting for its input, so no other task was harmed.
- **Cause:** Two places ended a task whose next step lacked an input, without clearing the board first.
- **Fix:** Both clear it.
- **Cost:** The worker's other processes rest once after such a loss.
- **Test:** `tests/sim/test_seeds.py::test_the_board_is_cleared_before_a_task_is_ended_for_a_lost_input`
