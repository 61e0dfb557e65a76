# `nodes` with fewer workers leaves out the spill folders that 0.3 wrote

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** `nodes --nodes 3` of 0.3 is stopped, upgraded and started with `--nodes 2`. A third of the unseeded results wait for the third worker.
- **Cause:** Surplus files are found by the note of their owner, which 0.3 did not write (`cli/groups.py`, `_take_over_surplus`).
- **Fix:** A file with no such note is taken over if its folder is named after this host, as 0.3's were.
- **Cost:** none
- **Test:** `tests/deploy/test_nodes.py::test_the_surplus_folder_is_taken_over`
