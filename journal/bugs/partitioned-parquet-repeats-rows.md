# A partitioned `to_parquet` on S3 repeats rows if a lost writer's rows change folders

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A frame was partitioned by its time of loading, or by an unseeded column. After one killed worker, `to_parquet` returned and left 22,625 rows for 20,000. A random `name_function` does the same.
- **Cause:** Each file is committed by itself, and the next run replaces only those to which it gives the same names.
- **Fix:** A `name_function` is called as the graph is built. With `partition_on` on a disk, each task leaves a note that it has begun, which the write's last task removes. A run that finds its note first removes the files that carry its [signature](unseen-update-applies-twice.md).
  An independent test found two faults in that, both mended. Writes to one folder shared their notes, so the first to end left the other to repeat rows: each now has its own. And a finished writer that ran again was stopped as it removed its files, with `DataLost`: the removal now has the writer's rights.
  On object stores, and disks with no extended attributes, each task records a digest of its folders as [a write intent](../write-intents.md), and a run with other folders fails before it writes.
- **Cost:** One folder for each task while the write lasts, and a walk of the dataset for each task that starts again. A failed write leaves its notes, which are empty folders, until the same write succeeds.
- **Test:** `tests/libraries/test_parquet_names.py`
