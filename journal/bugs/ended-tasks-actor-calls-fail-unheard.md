# Nobody hears of an actor's calls that fail after their task has ended

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task made five calls of an actor, dropped their futures and ended. The third call's argument then raised, so the actor kept two rows. There was no error and no warning. All five were lost in the same way when the actor's worker was frozen for longer than `holder_timeout`, and came back with the actor.
- **Cause:** A task's end waits only until the scheduler has its calls. A later failure is known only to the client in that task's process, which raises it in whichever task next calls the actor from there, if any does.
- **Fix:** None yet. The scheduler could tell the client whose task made the call.
- **Test:** `tests/cluster/test_unheard_failures.py::test_the_user_hears_of_calls_that_fail_after_their_task_has_ended`
