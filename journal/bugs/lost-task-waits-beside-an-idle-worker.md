# A task that was lost twice waits for a full worker, beside an idle one

Status: fixed

- **Found by:** an independent test of the scheduler's fixes
- **Showed as:** One of two workers was restarted twice, and was sound from then on. Its task was bound to the other, whose one slot held a task that waited for it. The job never ended.
- **Cause:** `Misfits.lost` steers the task for as long as it is active, and `_wished` in `placement/dispatch.py` waits for a steered worker however long that is full.
- **Fix:** Steering after a loss ends after 30 s.
- **Test:** `tests/core/test_steered_after_losses.py`
