# A full worker's tasks start again elsewhere, unannounced

Status: fixed

- **Found by:** an independent test of a fleet under load
- **Showed as:** With one worker at its `--spill-limit`, 30 tasks added 37 or 38 rows, with no warning.
- **Cause:** A task that found no room for its result was refused like one that had not begun.
- **Fix:** Once a task has been seen to have an effect, a worker with no disk left starts its like only if there is room for all that it took. One that is refused even so fails, and is not moved. Any other that had begun gives a warning.
- **Cost:** As for [tasks that outgrow a worker together](growing-task-repeats-side-effects.md).
- **Test:** `tests/core/test_unfinished_effects.py`
