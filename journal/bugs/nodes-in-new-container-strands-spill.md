# `nodes` under a new host name does not find its own spill folders

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** `nodes` is stopped with SIGTERM, and started with the same `--name` and
  `--spill-dir` under another host name, as in a new container on the same volume. None of its saved
  results is offered, all 8 are recomputed, and the old folders are never removed.
- **Cause:** `cli/groups.py` (`_lasting_folder`) names each folder after the host, even when
  `--name` is given.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_nodes_in_new_container_strands_spill.py::test_nodes_finds_its_results_by_its_name`
