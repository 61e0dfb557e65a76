# A Parquet file that was read in batches could have its categories in another order

Status: fixed

- **Found by:** random programs, with the limits of batches lowered
- **Showed as:** A Parquet file that is too large for its worker has categories 1, 0 and 2, in that order. After `groupby([that, another], observed=True).x.nunique()` and `reset_index`, the column's categories were 0, 1 and 2, where one machine's begin with 1. The rows, their order and the counts were right, but the codes differ, and so would a later sort by that column.
- **Cause:** The reader, and not the group-by. A column of integers, or one that `categories=` names, is stored with no dictionary, and gets its categories in the order of its rows. Each batch is converted after the witnesses, such as the first row with a null in another column. That row's value came first in every batch, so they all agreed.
- **Fix:** A file that has both such a column and a witness is read whole. It already was if its batches met the values in different orders, as most do.
- **Test:** `tests/random_programs/test_finds.py::test_a_keys_categories_keep_their_order_in_a_count_of_distinct_values`, and `test_categories_that_are_asked_for_keep_the_order_of_rows` there
