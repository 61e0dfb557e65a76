# A task with four slots does not start while anyone has tasks with one or two

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** On two workers of four slots, one user had 120 tasks with `resources={"slots": 2}`. Another user's task with four slots started only after all of them, at any priority. Among plain tasks it started at once.
- **Cause:** `Reservations.assignments` gives each freed amount to the first demand that it fits. Nothing is kept for a larger demand whose turn it is.
- **Fix:** A waiting task that a narrower one has overtaken gets an earmark on one worker. Tasks that are due after it must leave it room there. What is in its way may never end, so an earmark lapses after 30 s for as long again, and then holds twice as long. Nested tasks ignore it.
- **Test:** `tests/core/test_wide_and_redone_work.py::test_a_task_with_four_slots_starts_among_another_users_tasks_with_two`
