# A link that is ten times slower sets the pace of a shuffle that has begun

Status: open

- **Found by:** the simulator
- **Showed as:** A shuffle that is bound by links took 47 s, against 10 with that machine lost. Later shuffles leave the machine out.
- **Cause:** Only the time beyond five times a usual machine's is charged. The sick machine throttles the others, so their usual rate is taken for a quarter of what it is.
- **Fix:** None yet. [Three ways to estimate that rate](../one-verdict.md#telling-sick-from-busy) all fall short here. A fourth, a reader's best single request of its last eight, gave 44 s. Given the true rate of 250 MB/s it takes 23 s, so only the estimate is lacking, and two idle machines could measure it. But a link's top rate is more than healthy machines keep up in real work, so the margin of five times would have to be shown again on real ones.
- **Test:** `tests/scenarios/test_verdicts.py::test_a_link_that_is_ten_times_slower_costs_one_wait_more_than_its_loss`
