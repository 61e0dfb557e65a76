# A second run's native code updates a file again, if its first run created it

Status: fixed

- **Found by:** an independent test of the fixes to idle statements and emptied files
- **Showed as:** A task with a large result reads a list, and writes it back with mode `w`, less one
  line. After a lost worker it succeeds, and two lines are gone. Likewise if it truncates the file in
  mode `a`. The release does both.
- **Cause:** A file that the last run emptied is the task's own, even if that run had read it first.
- **Earlier:** A file or S3 object that a run had read or moved before it replaced it is not its
  own, so the second run is stopped before it writes there. A first run that found no file shows no
  read, so the second also loses a file or object by reading it (`task/updates.py`).
- **That left:** A file that the first run created, and that only programs or native libraries both read
  and write, as with `cat` and `>`, or Polars.
- **Tried:** Having the gate count every opening for reading. That stopped plain rewrites by
  `netCDF4` and `to_netcdf`, whose look at the format is opened just as a read is.
- **Fix:** A second run [rewrites nothing](../replays.md) now. If its value shows the update, it fails with `ResultDiverged`.
- **Test:** `tests/task/test_replay.py::test_it_applies_no_update_twice`
