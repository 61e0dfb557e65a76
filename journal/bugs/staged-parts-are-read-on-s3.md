# On S3, readers take a killed writer's parts for data

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A script was killed in `to_csv(single_file=True, mode="a")`, and was run again. The object then had its 140 rows, but `read_csv` and `read_text` of `s3://bucket/lake/**` gave 170. A cancelled write leaves its parts too.
- **Cause:** `writing/hiding.py` hides `.slackwater-…` folders only on a disk, and `Snapshot` lists them. An append does not remove the stages of earlier writes either.
- **Fix:** `find_files` and `read_text` leave those folders out, on any file system. An append still leaves the parts of a killed one in place.
- **Test:** `tests/libraries/test_unseen_inputs.py::test_readers_skip_the_parts_that_a_killed_writer_left_in_a_bucket`
