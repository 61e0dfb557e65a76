# A run that no journal knew of begins beside a later one

Status: fixed

- **Found by:** the simulator, seeds 20000752 and 500019
- **Showed as:** After several crashes of the scheduler, one task began on two workers at once.
- **Cause:** A scheduler sent a run, and crashed before its worker was on the roster. With no lease the run could not begin, so a later scheduler rightly sent the task elsewhere, and had no one to give up. Both workers then came back to yet another. While it recovered, it granted a lease to any worker that had not been given up. We first suspected a jury that was not yet on disk, but no truce had a part in it.
- **Fix:** A worker that is not on the roster gets no lease until its runs are judged, like one that was given up. They are judged last, and are ended if an absent worker may be running their tasks. A worker that is found with a superseded run is journalled as given up until it has ended it.
- **Cost:** a worker that joined just before a crash begins its first tasks only after the recovery
- **Test:** `tests/core/test_truces.py`
