# A script that starts over replaces a backup made by hard link

Status: open

- **Found by:** an independent test of restarted scripts
- **Showed as:** A script replaced its backup with a hard link to its output, removed the output, and had a task write it anew. After a restart it started over and exited with 0. The backup held the lost run's rows, and yesterday's were gone.
- **Cause:** In `client/changes.py`, a rename counts as a use of its source, but a link does not.
- **Fix:** None yet. It is a gap in [the check for reads before a clearing](starting-over-reads-the-lost-runs-output.md).
- **Test:** `tests/recall/test_lost_output_reused.py::test_a_backup_by_hard_link_is_kept`
