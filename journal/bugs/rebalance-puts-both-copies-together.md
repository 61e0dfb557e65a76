# `rebalance` put both copies of a result on one machine

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Half of a small published dataset was lost with one machine, or one zone.
- **Cause:** Targets were chosen by bytes alone, and nothing looked at a moved result again.
- **Fix:** The arbiter refuses any move that would take copies out of their second zone or machine.
  It checks again before the drop, as another move may have ended meanwhile.
- **Test:** `tests/core/test_copies_apart.py`
