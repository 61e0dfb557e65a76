# A chain of brief tasks gets a fraction of its share

Status: open

- **Found by:** the scenarios of [fair slots](../fair-slots.md#what-is-left)
- **Showed as:** One user runs a single chain, and another has endless tasks of under 0.5 s. Of the slot that
  it is due, a chain of equally long tasks has 0.76, one of tasks half as long 0.58, and one of 20 ms beside
  300 ms has 0.13.
- **Cause:** The next step is not ready until the scheduler has heard that the last has ended. By then the
  worker has started the other user's queued task, so each step waits for the first slot to come free.
- **Fix:** None yet. A slot would have to idle for a round trip at each step, on the guess that its user
  will be back. A least does just that.
- **Way round:** `slackwater user set NAME --min-slots 1`
- **Test:** `tests/scenarios/test_shares.py::test_a_chain_of_brief_tasks_has_its_slot`
