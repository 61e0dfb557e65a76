# Nobody hears of an actor's calls that fail after their task has ended

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task made five calls of an actor, dropped their futures and ended. The third call's argument then raised, so the actor kept two rows. There was no error and no warning. All five were lost in the same way when the actor's worker was frozen for longer than `holder_timeout`, and came back with the actor.
- **Cause:** A task's end waited only until the scheduler had its calls. A later failure was known only to the client in that task's process, which raised it in whichever task next called the actor from there, if any did.
- **Fix:** A task that ends hands its unfinished calls to the scheduler, which journals whose task it descends from (`core/scheduler/durable/left_calls.py`). If one fails, that client gets a warning, and the scheduler's log has it too. The task does not wait for the calls themselves, as some never end.
- **Cost:** A task that ends with unfinished calls waits for one write of the journal.
- **Test:** `tests/cluster/test_unheard_failures.py::test_the_user_hears_of_calls_that_fail_after_their_task_has_ended`
