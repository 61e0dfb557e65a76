# A future that a task returns goes to a client of another cluster

Status: fixed

- **Found by:** a test that failed only after certain others
- **Showed as:** A process has clients of two clusters. A future inside a result that one fetched was given to the default client, or to any, and raised `DataLost`.
- **Cause:** `defaults.for_key` did not know which client had fetched the value.
- **Fix:** It prefers that client, unless another already holds the future.
- **Cost:** none
- **Test:** `tests/client/test_whose_future.py::test_a_returned_future_belongs_to_the_client_that_fetched_it`
