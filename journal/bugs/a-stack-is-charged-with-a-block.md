# A task that needed 215 MiB was now and then refused 222

Status: fixed

- **Found by:** a whole run of the tests on a busy machine
- **Showed as:** "needs 223 MiB or more, and does not fit a worker's cap of 256 MiB", for a task that allocated 200 MiB in a process of 15.
- **Cause:** What was left of [an earlier bug](thread-stacks-are-charged-as-a-block.md). New address space counts as untouched up to what `malloc` was asked for. A large block was counted in that twice: as itself, and as the credit that it had used up, which is at most 8 MiB. So a stack of 8 MiB that was mapped since the last look was charged with it. That took a new process, a large grant, and no tick between the stack and the block.
- **Fix:** The block is taken out of the spent credit. In four workers that replaced their processes again and again, 12 of 180 tasks of 204 MiB were refused before, and none of 126 after.
- **Cost:** none.
- **Test:** `tests/task/test_untouched.py::test_nor_is_it_charged_up_to_the_credit_that_the_block_has_spent`

We first suspected the worker's own size, and then the margin for sudden growth, which is also 8 MiB
here. A log of each request showed neither: the excess was always 7.8 MiB, before the block had been
touched. A stack can still hide an untouched block that is freed between the same two looks.
