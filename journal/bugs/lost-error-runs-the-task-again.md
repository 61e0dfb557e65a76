# An error is lost with its link, and its task runs again

Status: fixed

- **Found by:** an independent test of the promises, under faults
- **Showed as:** A task with no `retries` added a row and raised, just as its link was reset or the scheduler was killed. It ran again, and its client heard only of the success.
- **Cause:** A worker kept an error only if it already knew its link to be down.
- **Fix:** It keeps each error until that is on record, and repeats it on a new link. The journal has the number of the run (`Fact.ERRED`), so a repeat uses up no retry.
- **Cost:** One more kind of fact in the state folder.
- **Test:** `tests/core/test_reports.py`, `tests/core/test_on_record.py::test_an_error_that_is_repeated_counts_once`
