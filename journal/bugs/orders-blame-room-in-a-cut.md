# `scatter` and `replicate` fail, blaming room, if the scheduler hears no worker for 30 s

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** All workers were cut off from the scheduler for 40 s. A `scatter` or `replicate` made meanwhile raised "too few workers have room for a copy", on an empty cluster. The last release does that too. `retire` gave up in the same way.
- **Cause:** A scheduler that hears no worker gives none up, so they all seemed open, while the order's time ran on.
- **Fix:** Orders go by `Membership.listening`, the clock that stands still while no worker is heard.
- **Cost:** They wait for as long as such a cut lasts, as tasks do.
- **Test:** `tests/core/test_unheard_workers.py`
