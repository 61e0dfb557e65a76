# What tasks print during a scheduler's restart vanishes

Status: fixed

- **Found by:** an independent test of the promises, under faults
- **Showed as:** A script's output lacked 26 to 34 of the 150 lines that its task had printed, with no remark.
- **Cause:** Prints were sent once, and dropped if either link was down.
- **Fix:** The worker and the scheduler each keep the last 30 s of them, or all since their link broke, up to 1 MiB, and repeat those on the next link. The client leaves out the ones that it has shown. A worker that had to drop some says so.
- **Cost:** Up to 1 MiB on each worker, and on the scheduler for each client whose tasks print.
- **Test:** `tests/core/test_reports.py`
