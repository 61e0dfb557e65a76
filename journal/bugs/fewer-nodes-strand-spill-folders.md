# `nodes` with fewer workers than before never opens the other spill folders

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** SIGTERM to `nodes --nodes 2 --spill-dir D`, then a start with one. The second
  worker's results are made again, or give `ResultDiverged`. Their files stay on the disk, and
  nothing says so. The default count falls too if `slots` or `memory_limit` is raised.
- **Cause:** `cli/groups.py` looks only for the folders of the indexes that it starts.
- **Fix:** Before its workers start, `nodes` appends each further file of its own to one of theirs
  (`runtime/worker/spill/merging.py`), and then removes it. Files under another `--name` are left alone, as they
  may be another cluster's.
- **Cost:** Such a start copies those results first, and needs the room for one file twice.
- **Test:**
  `tests/deploy/test_nodes.py::test_results_are_found_by_a_start_with_fewer_workers`
