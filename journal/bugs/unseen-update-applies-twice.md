# An update in place can apply twice if its graph does not show the read

Status: fixed

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** Parquet files are read, get one added, and are written back under their names.
  After a killed worker the job returns, and some partitions have gone up by two. It takes a
  `persist` before the write, or a function that builds the paths which it reads.
- **Cause:** `graph/updates` sees only the arguments of the graph that writes, so the writer is not
  `once`. Its lost input is made again from the file that it has replaced.
- **Fix:** Dask's writers sign each file and S3 object with their task's key, and the gate
  lists what a run reads. A writer that has read its own output fails before it commits. A second run
  that has read a later task's output may not come out differently. Without extended attributes, as on
  NFS before 4.2, the signature is in the nanoseconds of the file's time. That was tested by refusing
  the calls, not on NFS.
  Where there is no signature to be sure of, a writer records [a write intent](../write-intents.md) before it
  replaces a file, and fails if a later run has other data.
- **Cost:** Two system calls for each file that a task opens to read. Files get the attribute
  `user.slackwater.writer`, and objects the metadata `slackwater`. Without attributes a file's time is
  up to a second late, and one file in a thousand keeps its reader's second run from differing. A lost task that reads one part of
  a Zarr chunk in the script's own function, and writes another part of it, fails too, though it was safe to repeat.
- **Test:** those with `applies_once` in their names in `tests/libraries/test_updates_in_place.py`
