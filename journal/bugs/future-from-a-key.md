# `Future(key)` and a failed `retire` gave misleading errors

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `Future(key)`, as dask.distributed allows, raised a `TypeError` about missing
  arguments. A worker that held an unpicklable result could not retire, and the error blamed a lack
  of room.
- **Cause:** Neither case had a message of its own.
- **Fix:** Each now names its cause and what to do.
- **Cost:** none
- **Test:** `tests/core/test_messages.py`
