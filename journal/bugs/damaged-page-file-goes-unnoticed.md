# Bits that flip in a page file change a paged task's memory

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** A wrong sum, with no error, after bytes of the spill disk were changed.
- **Cause:** The kernel reads pages back unseen, and the task then changed them in place, so there was no moment at which to check them.
- **Fix:** The file is mapped privately, so the kernel's cache keeps each page as it was read. All of those are [checked before they are dropped](../whole-transfers.md#a-damaged-page-file), and when the task ends. A mismatch counts as a failing disk.
- **Left:** A side effect can come before the check. Not checked are pages that the kernel has evicted by itself, and those that a child has read from its own file since it last paged out.
- **Cost:** Paged tasks take 1.1 to 2.5 times as long.
- **Test:** `tests/cluster/test_paging.py::test_a_damaged_page_file_is_noticed`
