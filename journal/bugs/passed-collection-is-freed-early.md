# A persisted collection that was passed to a task was freed before the task had run

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `submit(g, submit(f, array))` raised `DataLost` with no fault, and such a result
  could not be made again after a kill.
- **Cause:** Futures inside an object were held only by the client's future for that very task.
- **Fix:** An argument with futures in it becomes a literal, and the client tells the scheduler what
  that contains. The scheduler journals it, needs those results while the literal is needed, and
  keeps their records as long as its own.
- **Cost:** A new kind of fact in the state folder (format 4), and one more literal for each such
  argument.
- **Test:**
  `tests/client/test_contained_futures.py::test_a_result_is_made_again_from_a_future_that_was_inside_its_argument`
