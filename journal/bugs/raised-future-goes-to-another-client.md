# A future inside a task's exception goes to a client of another cluster

Status: fixed

- **Found by:** an independent test of the fixes to clients
- **Showed as:** A process has clients of two clusters. A task of the one that is not the default raises an exception that holds a future, and that future raises `DataLost`.
- **Cause:** [The fix for returned futures](returned-future-goes-to-another-client.md) named the fetching client only while results were loaded, and not exceptions.
- **Fix:** A task's exception is loaded within `fetched_through` too.
- **Cost:** none
- **Test:** `tests/client/test_whose_future.py::test_the_future_can_be_used`
