# Holders that fall silent for moments keep the scheduler sending directories

Status: fixed

- **Found by:** a join of 300,000 files on 2,000 stand-ins, on overloaded cores
- **Showed as:** The second hop fell to 500 tasks a second. The loss of 20 workers did the same.
- **Cause:** Every move of a block reviewed the whole exchange, and sent each reader the whole directory, encoded again for each.
- **Fix:** Readers [hear only of the blocks that move](../wide-night.md#directories). A budget for silence came first. It let readers wait for a silent holder until it was lost, and is gone.
- **Test:** `tests/core/test_lost_blocks.py::test_readers_turn_from_each_silent_holder_and_hear_only_of_the_blocks_that_move`
