# After a change of the token, a dead worker was not replaced

Status: fixed

- **Found by:** reading what the guides said could not be done
- **Showed as:** After `token finish`, each worker that `nodes`, `up` or a `LocalCluster` started was refused, and so was `scale`.
- **Cause:** A supervisor gave each child the environment that it had at first. Only the children heard of a new token.
- **Fix:** They report it to their supervisor, a worker before it confirms the change. It goes over a socket, since tasks could read the outcome file, or open a pipe through `/proc`.
- **Test:** `tests/cli/test_tokens.py::test_nodes_replaces_a_worker_after_the_finish`, and `test_a_local_cluster_with_no_worker_follows_the_change`
