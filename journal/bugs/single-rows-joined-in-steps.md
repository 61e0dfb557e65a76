# Single rows that Dask joins in several steps may lie another way after an exchange

Status: open

- **Found by:** a comparison with Dask, while fixing `row-major-merge-does-not-fit.md`
- **Showed as:** the floats lie row by row, Dask would shuffle in stages or join neighbours first,
  and some partitions give an output only one row each. The output's floats then lie column by
  column where Dask's lie row by row, or the reverse, so totals can differ in their last bits.
- **Cause:** NumPy chooses the order from the pieces that have several rows, at each of Dask's
  steps. Those pieces also hold other outputs' rows, and the exchange looks only at its own.
- **Fix:** not found yet. Sending the pieces as pickles differs as often. The survey would need to
  know which of each step's pieces have several rows.
- **Cost:** none
- **Test:** `tests/exchange/test_sharing.py::test_floats_lie_as_dask_leaves_them`
