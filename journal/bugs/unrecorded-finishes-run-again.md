# Tasks that finish while the journal fails silently run again

Status: fixed

- **Found by:** the record checker, as what [an earlier fix](told-work-reruns-after-a-full-disk.md) left, and then an independent test of the promises, under faults
- **Showed as:** Nine fired tasks finished while the state disk was full, and ran again after a restart. When a leader was cut off from etcd for 9 s, 2,262 to 3,925 of 20,000 rows were doubled, and the job succeeded.
- **Cause:** A worker repeated only its last 1,024 finishes to a new scheduler, whether or not the earlier ones were stored. The scheduler went on sending tasks while nothing could be recorded.
- **Fix:** A worker keeps every outcome until the scheduler says that it is on record (`core/worker/reports.py`), and starts no task while 2 MiB of them wait. The scheduler sends no task while its disk fails or has hung for 10 s, or while a standby may be leading. Nor does it let a draining worker go then.
- **Cost:** Jobs stop while the journal fails. One message each way for about 1,000 tasks. An outcome is still lost if its worker and the scheduler are both lost before it is on record.
- **Test:** `tests/core/test_on_record.py`, `tests/core/test_reports.py`, and `tests/sim/test_stalls.py`, which also switches each rule off
