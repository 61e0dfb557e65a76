# An update in place can apply twice if its graph does not show the read

Status: open

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** Parquet files are read, get one added, and are written back under their names.
  After a killed worker the job returns, and some partitions have gone up by two. It takes a
  `persist` before the write, or a function that builds the paths which it reads.
- **Cause:** `graph/updates` sees only the arguments of the graph that writes, so the writer is not
  `once`. Its lost input is made again from the file that it has replaced.
- **Fixed in part:** Dask's writers sign each file and S3 object with their task's key, and the gate
  lists what a run reads. A writer that has read its own output fails before it commits. A second run
  that has read a later task's output may not come out differently.
- **Left:** File systems without extended attributes, such as NFS before 4.2, Arrow's S3 client and
  other stores carry no signature. Nor is a reader checked if its first result is no longer on record.
- **Cost:** Two system calls for each file that a task opens to read. Files get the attribute
  `user.slackwater.writer`, and objects the metadata `slackwater`.
- **Test:** those with `applies_once` in their names in `tests/libraries/test_updates_in_place.py`,
  of which the last is an expected failure
