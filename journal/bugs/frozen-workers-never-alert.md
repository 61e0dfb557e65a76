# No alert fired with most workers frozen

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Three of four were frozen, and no rule saw it.
- **Cause:** The rule wanted a worker to be silent for a minute, and one is dropped after 4 s.
- **Fix:** `SlackwaterWorkersLost` compares absent workers with those that are there.
- **Cost:** None.
- **Test:** `tests/deploy/test_alerts.py`
