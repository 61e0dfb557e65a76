# A second run that is lost half way disowns its file

Status: fixed

- **Found by:** reading the fence while it was rewritten
- **Showed as:** If a second run's worker is lost too, after that run began to rewrite its own file,
  the third fails with `DataLost`. The file may be cut short, and the job must be run again.
- **Cause:** Only a finished run reports stamps, so the changed file looks like another's work.
- **Earlier:** The run marks each file with an extended attribute, which any worker can read.
  It also lists them in its worker's folder.
- **That left:** A third run on another worker, on a file system without such attributes, such as NFS
  before 4.2. The scheduler would have to hear of each file before it is first changed.
- **Considered:** A note beside the file. One that a killed run leaves can't tell its own changes from
  a later task's, unless the gate rewrites it at each close, so it could hide a loss.
- **Fix:** A second run [rewrites nothing](../replays.md) now. So a third finds the first's file.
- **Test:** `tests/task/test_replay.py::test_one_that_raises_or_dies_leaves_its_file_whole`
