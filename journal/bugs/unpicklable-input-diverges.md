# A lost result that can't be pickled fails its tasks, once something made from it has been delivered

Status: stated limit

- **Found by:** an independent test of the core
- **Showed as:** A task returns a database connection, and the user gets a value that was read through it. Its worker dies. The next task that takes the connection gives `ResultDiverged`, where Dask opens another.
- **Cause:** Only a stub is stored, and no two stubs are equal, as nothing can show that such a value was made again the same.
- **Fix:** Two were built and undone. Taking the second for the first gave wrong answers with streams. Running the delivered tasks again, to compare their results, repeated their side effects and also gave wrong answers. The error is the lesser harm.
  A connection can't be told from a stream or a database in memory, so the error now says to mark its maker `repeatable`, and it is then opened again.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_a_lost_connection_is_opened_again_if_any_will_do`
