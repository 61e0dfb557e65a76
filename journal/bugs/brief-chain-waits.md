# A chain of brief tasks gets a fraction of its share

Status: fixed

- **Found by:** the scenarios of [fair slots](../fair-slots.md#what-is-left)
- **Showed as:** One user runs a single chain, and another has endless tasks of under 0.5 s. Of the slot that
  it is due, a chain of equally long tasks has 0.76, one of tasks half as long 0.58, and one of 20 ms beside
  300 ms has 0.13.
- **Cause:** The next step is not ready until the scheduler has heard that the last has ended. By then the
  worker has started the other user's queued task, so each step waits for the first slot to come free.
- **Fix:** A user with no more ready tasks than it is due, and four times as many to come, is a party alone, and nobody else queues at the workers that have its tasks. The scheduler knows that the next step is coming, so no guess is needed. While reports linger, it still shares a party.
- **Cost:** Those workers idle for a round trip after each task.
- **Test:** `tests/scenarios/test_shares.py::test_a_chain_of_brief_tasks_has_its_slot`
