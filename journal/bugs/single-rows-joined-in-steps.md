# Single rows that Dask joins in several steps may lie another way after an exchange

Status: fixed

- **Found by:** a comparison with Dask, while fixing `row-major-merge-does-not-fit.md`
- **Showed as:** the floats lie row by row, Dask would shuffle in stages or join neighbours first,
  and some partitions give an output only one row each. The output's floats then lie column by
  column where Dask's lie row by row, or the reverse, so totals can differ in their last bits.
- **Cause:** NumPy chooses the order from the pieces that have several rows, at each of Dask's
  steps. Those pieces also hold other outputs' rows, and the exchange looks only at its own.
- **Fix:** Each source notes whether it gives each of Dask's concatenations no row, one or several,
  and the survey follows the steps (`exchange/orders.py`). Random tests showed two more mistakes, in
  one step too: pickled pieces had no say, and pandas leaves rows that are in order where they lie.
  Tasks of earlier releases note nothing, so their checksums hold.
- **Cost:** Up to two bits for each source and output, where Dask would take several steps.
- **Test:** `tests/exchange/test_sharing.py::test_floats_lie_as_dask_leaves_them`,
  `test_floats_of_random_small_pieces_lie_as_dask_leaves_them`
