# A worker's brief reconnection ends a gang

Status: fixed

- **Found by:** a test that failed under load, and then an independent check of clients' records
- **Showed as:** Running ranks were killed when one worker's link was reset for a second.
- **Cause:** A rank that was waiting again counted as lost at the next tick, though its worker's lease still ran.
- **Fix:** A gang waits while a rank may still be running. A rank that its worker shows never to have arrived is sent again.
- **Cost:** The other ranks of a worker that is cut off for good are stopped when its lease ends, some seconds later.
- **Test:** `tests/core/test_gangs.py`
