# Holders that fall silent for moments keep the scheduler sending directories

Status: fixed

- **Found by:** a join of 300,000 files on 2,000 stand-ins, on overloaded cores
- **Showed as:** The second hop fell to 500 tasks a second, and `Exchanges._review` took a third of
  the scheduler.
- **Cause:** Blocks had 2 to 4 copies, so each holder that was silent for 0.8 s moved some. Every
  move reviews the whole exchange, and sends each reader the whole directory. The rest between
  reviews counted neither readers nor other exchanges, and was under one tick up to thousands of blocks.
- **Fix:** Revisions for silence alone share one budget, `ENTRIES_A_SECOND`, over all exchanges.
  A lost, unreachable, slow or retiring holder never waits for it, nor does a failed read. In the
  test, whose budget is scaled down to its two blocks, 40 flaps send 6 entries, for 80. The join was
  not run again, and the budget is an estimate: nothing was timed to choose it.
- **Cost:** While the budget is spent, readers of any exchange may wait for a silent holder until
  `worker_timeout`, in place of a fifth of that.
- **Not changed:** A directory is still whole, and encoded for each reader, so one revision stalls
  the scheduler as long as before. Sending only the blocks that moved would need a new message.
- **Test:**
  `tests/core/test_lost_blocks.py::test_holders_that_flap_cost_no_more_entries_than_the_budget` and
  `test_a_reader_turns_from_a_failing_holder_though_the_budget_is_spent`
