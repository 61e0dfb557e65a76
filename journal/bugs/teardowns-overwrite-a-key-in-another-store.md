# Teardowns that write one key through an unknown client overwrite each other's rows

Status: open

- **Found by:** a plain HTTP `PUT` to one address, in each task process's teardown
- **Showed as:** Nothing is raised, and only the last one's rows are kept.
- **Cause:** Only the clients of S3, and fsspec's `open`, claimed keys.
- **Fix:** A `PUT` through `http.client` or aiohttp claims its URL. A command to any other server may as
  well add as replace, so there the error is for the one way in which we differ from Dask: a worker's
  processes share its name. A second teardown that talks to such a server raises `TeardownError` if
  its plugin reads that name, reads nothing that tells processes apart, and declares no scope.
- **What stays:** A fixed key on such a server keeps the last teardown's rows, with no error. It does on
  any Dask cluster of two workers too, but one Dask worker keeps every row. The same loss meets a key of the worker's name under `scope = "process"`.
- **Not tried:** Requiring a scope of every plugin that gathers rows, or of each that talks to a server,
  breaks the many that insert rows or only close a connection. Giving each process its own `worker.name`
  would hide rows from a program that reads them back by name.
- **Cost:** A plugin that inserts rows with the worker's name in them gets the error, though it has lost
  nothing, until it says `scope = "process"`.
- **Test:** `tests/cluster/test_plugin_losses.py::test_a_fixed_key_on_an_unknown_server_loses_no_rows_unseen`,
  and the four before it for the parts that are done
