# An object that was streamed in batches could mix two versions

Status: fixed

- **Found by:** a review of reads that don't go through `objects`. It was never released.
- **Showed as:** One partition of a split Parquet file had the old version's rows and another the new one's, with no error, if the object was replaced between a task's look at its footer and its stream. A second pass over CSV or JSON read the new version with the types and categories of the old. And a process that had listed an earlier version failed with `PreconditionFailed`, where the new one should be read.
- **Cause:** s3fs holds each open file to one ETag, which may be from its cache of listings. Nothing held one opening to another, or to the plan.
- **Fix:** A source keeps the ETag that it first saw, which for Parquet is that of its footer, and checks each opening against it (`batches/partitions.py`). Parquet's stream drops cached listings first.
- **Test:** `tests/objects/test_streams.py`
