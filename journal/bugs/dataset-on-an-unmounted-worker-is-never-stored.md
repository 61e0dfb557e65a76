# A published result never reaches the store if its holders lack the mount

Status: fixed

- **Found by:** a shared folder that only some workers had
- **Showed as:** `status` said that four results were still to come, beside an idle worker that could have written them. They were lost with their holder.
- **Cause:** Only holders were asked to write.
- **Fix:** Once they have failed for 10 s while the store answers the scheduler, another worker gets a copy. Workers that have written come first. Untried ones get one only up to four holders, so a fleet with no credentials doesn't copy each dataset everywhere.
- **Test:** `tests/scenarios/test_store.py`
