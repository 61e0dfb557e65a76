# An update in place can apply twice if its graph does not show the read

Status: open

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** Parquet files are read, get one added, and are written back under their names.
  After a killed worker the job returns, and some partitions have gone up by two. It takes a
  `persist` before the write, or a function that builds the paths which it reads.
- **Cause:** `graph/updates` sees only the arguments of the graph that writes, so the writer is not
  `once`. Its lost input is made again from the file that it has replaced.
- **Fix:** not tried. The client can't see such reads. Workers could note which files each run has
  read, so that a second run fails if one has been replaced. Until then, write to another folder.
- **Cost:** none
- **Test:**
  `tests/libraries/test_updates_in_place.py::test_an_update_whose_paths_a_function_builds_runs_once`
  and `test_an_update_of_a_persisted_frame_runs_once`
