# Teardowns that write one key through an unknown client overwrite each other's rows

Status: fixed

- **Found by:** a plain HTTP `PUT` to one address, in each task process's teardown
- **Showed as:** Nothing was raised, and only the last one's rows were kept. One Dask worker keeps all.
- **Cause:** Only the clients of S3, and fsspec's `open`, claimed keys. A first fix added HTTP's `PUT`, and
  an error for keys made of the worker's name. It left fixed keys, and names under `scope = "process"`.
- **Fix:** The default is now distrust. The gate notes the ports that a teardown connects to, and the kernel
  counts the bytes sent on open connections. If it has rows, and talks to more servers than it has clients
  whose requests were read, the second such teardown raises `TeardownError` until the plugin declares a
  scope. So does SQL that updates, deletes or drops. The worker's name is an error under either scope.
- **Options that lost:** Requiring a scope for every server would break plugins that insert rows or upload
  under a new name, which are most. Looking for verbs such as `set` in a teardown's code takes
  `Event.set` for Redis, and misses any client that is not listed. A name for each process would silently
  change set-up that looks its worker up by name.
- **Cost:** A plugin that only adds rows, by `POST` or through another driver, gets the error until it
  declares a scope. Its teardowns have all run, so it loses nothing. A plugin that declares
  `scope = "process"` and still writes one fixed key gets what it would on two Dask workers.
- **Test:** `tests/cluster/test_teardown_servers.py`
