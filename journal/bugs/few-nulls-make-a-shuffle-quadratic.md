# A few nulls make a shuffle quadratic

Status: fixed

- **Found by:** a review of the night at its real width
- **Showed as:** With a null in one file of twenty, a partition cost four times as much among four times as many.
- **Cause:** Each output repeated Dask's concatenations over all sources.
- **Fix:** [Two types are joined at once](../wide-surveys.md).
- **Cost:** none
- **Test:** `tests/exchange/test_wide.py::test_two_types_take_as_few_concatenations_however_many_the_sources`
