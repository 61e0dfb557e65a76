# A graph that was built with no client is given the stored batches of a large tree

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A delayed `len` of the partition of a group-by gave 2 for 7,687,616, with no error. It was made before the client, and computed together with the maximum of that group-by. The root had taken the two stored branches for two rows.
- **Cause:** A large branch of a tree is stored as batches, which only `in_turn` can open, but it keeps the key that Dask gave it (`planning._branches`). When the graphs are merged, the plain root of the other graph takes that key.
- **Fix:** A tree's branches have other keys than Dask's.
- **Test:** `tests/batches/test_trees.py::test_a_graph_that_was_built_with_no_client_shares_a_large_tree`
