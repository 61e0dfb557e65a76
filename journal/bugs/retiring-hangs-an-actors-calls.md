# Retiring an actor's worker hung its calls

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** Neither `retire` nor the call ended, and the scheduler wrote 400 MiB in 80 s. `adapt` got there by itself. So did any `once` task that took an unpicklable result.
- **Cause:** The call was booked on the retiring worker, and taken back as it was sent, over and over. That counted as progress.
- **Fix:** Booking and sending ask the same question. `retire` refuses an actor's worker at once, and `adapt` skips it.
- **Test:** `tests/client/test_actor_lives.py::test_a_task_takes_an_unpicklable_result_on_a_retiring_worker`
