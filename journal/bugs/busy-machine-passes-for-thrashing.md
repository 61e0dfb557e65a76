# A paged task on a busy machine was failed for thrashing

Status: fixed

- **Found by:** `test_a_paged_programs_unbuffered_output_is_whole`, once in a crowded run, and an independent test of paging
- **Showed as:** `TaskMemoryError`, "did next to nothing but wait for the disk", for a program that filled one array in order. A merge with 4 million rows on 320 MiB failed so too, now and then.
- **Cause:** There were three. A small parent paged itself out again and again beside its large child, and read 13 GB where 130 MB were needed. Checksums of pages halved the room for what a task changes, and their time was taken off its work twice. And the verdict's 20 s were by the wall clock, so a spell of 2 s could fail on a machine that was ten times slower.
- **Fix:** A tree's processes keep one reserve. The checksums were [undone](../whole-transfers.md#a-damaged-page-file). Time counts towards the verdict only as far as a quiet disk would have needed it, at 500 MB/s and 250 µs a fault.
- **Cost:** On a slower disk a task that does thrash fails later, in proportion.
- **Test:** `tests/core/test_paging.py::test_a_short_spell_of_thrashing_passes_however_busy_the_machine_is`, and `tests/batches/test_trees.py::test_a_graph_that_was_built_with_no_client_shares_a_large_tree`
