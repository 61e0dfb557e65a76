# A model that tasks had cached got no holder, and half of the slots stayed idle

Status: fixed

- **Showed as:** A test that failed now and then. When all processes loaded the model at once, 4 runs of 9
  never shared it. Now all 9 do.
- **Cause:** Only a process at rest is asked to become a holder, and these kept taking tasks from the board.
- **Fix:** Such tasks stay off the board until a process has been asked.
- **Test:** none, as caches are [no longer shared](forks-of-used-processes-repeat-rows.md)
