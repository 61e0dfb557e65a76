# A future in a task's exception was released

Status: fixed

- **Found by:** a test that failed once on a busy machine
- **Showed as:** `DataLost` from a future that a task had submitted, and put in the exception that it raised.
- **Cause:** The scheduler was told to keep the futures in a result, but not those in an exception. They lasted only until the task's process let go of them.
- **Fix:** It is told of both.
- **Test:** `tests/client/test_whose_future.py::test_a_future_in_an_exception_outlives_the_task_that_raised_it`
