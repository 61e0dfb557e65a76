# A teardown that fails as its worker exits is only logged

Status: fixed

- **Found by:** retiring a worker whose plugin could not upload its rows
- **Showed as:** `client.close()` and `cluster.close()` returned, and the rows were gone.
- **Cause:** The worker had left the scheduler by then.
- **Fix:** It tells the scheduler on a second link, and its supervisor through its outcome file.
- **Cost:** Such a worker takes up to 2 s longer to exit if the scheduler does not answer.
- **Test:** `tests/cluster/test_teardowns.py::test_the_owner_hears_of_a_teardown_that_fails_as_its_worker_exits` and `::test_closing_a_cluster_raises_if_a_teardown_loses_rows`
