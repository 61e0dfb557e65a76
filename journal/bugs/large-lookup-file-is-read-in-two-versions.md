# The merges with a large lookup file saw two versions of it

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** 1,000 orders had old prices and 3,000 new ones, after one rename of the file.
- **Cause:** The reading task stored only the file's name, and each merge read it for itself. Only S3's objects were held to one version.
- **Fix:** The table is read once, and stored as its batches. It means its files' versions, so a second reading of another is noticed. A local file that changes between one task's passes raises.
- **Cost:** The table takes room as any result does, and each merge pages one that passes its cap. Four merges with a table of 1 GB, on a worker of 320 MiB, took 67 s in place of 25 (single runs, on a busy machine).
- **Test:** `tests/batches/test_layouts.py::test_every_merge_sees_one_version_of_a_large_table`
