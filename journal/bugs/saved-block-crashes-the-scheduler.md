# A shuffle of small marked partitions crashes the scheduler

Status: fixed

- **Found by:** an independent test of the scheduler's core
- **Showed as:** After one `retry` or one killed worker, `assert block.holders` failed twice, and the job was refused.
- **Cause:** A marked block of up to 256 KiB is saved, and so stays ready with no holder. An exchange reads only from workers.
- **Fix:** The outputs that need such a block wait while a worker fetches it. Blocks in the store are fetched in the same way, where they used to be made again.
- **Cost:** A policy cycle for each round of fetches.
- **Test:** `tests/core/test_saved_blocks.py`
