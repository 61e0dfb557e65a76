# Rows of a large file went to other partitions of a sort than on one machine

Status: fixed

- **Found by:** a random program, `set_index` on categories of which a fifth were missing. It was never released
- **Showed as:** The first partition had 1,255 rows, where one machine gives it 1,248.
- **Cause:** Each row's output was taken to follow from its key alone. But Dask's divisions may end in a null, whose code is -1, and NumPy begins each search where the last one ended. In an array that is out of order, the answer then depends on the row before.
- **Fix:** That step runs on batches only if the divisions are in order with no null, and the keys are numbers, times or text.
- **Test:** `tests/batches/test_shuffles.py::test_divisions_that_are_out_of_order_are_searched_for_whole_partitions`
