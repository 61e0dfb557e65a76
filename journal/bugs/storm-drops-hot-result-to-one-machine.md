# In a spill storm a hot result was dropped to one machine

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Copies on 24 machines went down to one, and stayed so while workers were full. One
  kill then lost it.
- **Cause:** Each offer was judged as if the drops under way were not, and `safeguard` used only
  workers that were under 70% full.
- **Fix:** A policy's view leaves out holders whose drop is under way, and `safeguard` asks the
  emptiest worker of another machine even if that must spill.
- **Cost:** A full cluster may spill to keep such a second copy.
- **Test:**
  `tests/core/test_second_copies.py::test_a_hot_result_stays_on_two_machines_when_all_offer_it_at_once`
