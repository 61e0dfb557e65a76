# One user's long task held up everyone's wide exchanges

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** On 70 workers, a shuffle of 2 s waited until the other task ended.
- **Cause:** A team's tasks were dealt to its members whether busy or not, and were never taken
  back.
- **Fix:** A task is *held up* where other work has every slot and is not about to end. It is not
  dealt to such a member, is taken back from one, and may be stolen even if it gathers.
- **Cost:** What it had gathered is gathered again.
- **Test:**
  `tests/core/test_held_up.py::test_a_teams_tasks_are_taken_back_once_the_task_before_them_proves_long`
