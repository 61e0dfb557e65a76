# Under a new name, an old standby led when no worker answered

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** After a power cut that lost the leader, the standby that had stopped first led, and
  gave an old value. The one with the latest work exited.
- **Cause:** Silence from the workers was taken to mean that nobody else had joined. A worker also
  named only the last leader's standbys, or what a scheduler file said.
- **Fix:** `election.decide` doubts every rival that is given up, until a witness or an operator
  speaks. Workers name all the schedulers that leaders have told them of.
- **Cost:** A lone survivor with no worker left waits for `slackwater lead`.
- **Test:** `tests/core/test_election.py`, and `simulator/roll_calls.py`
