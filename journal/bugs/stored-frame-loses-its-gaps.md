# A stored frame whose floats have gaps came back column by column

Status: fixed

- **Found by:** a comparison with Dask, while fixing `single-rows-joined-in-steps.md`
- **Showed as:** Some columns of a frame that was made from a matrix were stored, and a later task
  added them up. The totals differed from one machine's in their last bits.
- **Cause:** pandas 3.1 copies a block that has gaps before it pickles it, in its own order.
- **Fix:** A block of floats is stored with its view, like any array. Tasks of earlier releases
  store it as they did.
- **Cost:** One item for each gap.
- **Test:** `tests/serialization/test_views.py::test_a_frame_with_gaps_keeps_its_totals`
