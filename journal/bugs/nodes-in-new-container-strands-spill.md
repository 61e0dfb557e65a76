# `nodes` lost its spill folders when the host's name changed

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** In a new container on the same volume, with the same `--name`, everything was
  recomputed.
- **Cause:** The folders were found by the host's name alone.
- **Fix:** A folder whose file names the worker comes first.
- **Cost:** none
- **Test:** `tests/deploy/test_nodes.py::test_nodes_finds_its_results_by_its_name`
