# A refused second `up` deletes the running one's token file

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After two starts at once with one state folder, every local command said that it needs
  a token.
- **Cause:** Both can reserve the port, both have the folder's token, and each arranged to remove the
  file before its scheduler had started.
- **Fix:** The removal is arranged once its own scheduler listens. `up --standbys`, which had the same
  mistake, first locks `up.lock` in the state folder.
- **Cost:** None. The refused one's workers can still join the other for a moment, and then count as
  lost.
- **Test:** `tests/deploy/test_local_cluster.py::test_a_refused_twin_leaves_the_token_file_alone`,
  `tests/standby/test_second_up.py`
