# A rechunk of masked blocks under a plain `meta` drops other empty masks than Dask's

Status: open

- **Found by:** an independent review of [values that part](some-shared-values-still-part.md)
- **Showed as:** A block with no masked cell has `nomask` where Dask's has a full mask of `False`. Its values and masked cells are right.
- **Cause:** One exchange stands for several of Dask's steps, [unless the `meta` is masked](rechunk-drops-empty-masks.md). A block that
  Dask's last step only cuts keeps a mask if anything was masked in the block that it was cut from.
- **Fix:** Not built. It is possible: the survey in exchange/casts.py sees that blocks are masked, and each source could note which blocks
  of the last step but one it has masked cells in. Meanwhile give the array a masked `meta`.
- **Test:** `tests/graph/test_parted_values.py::test_masked_blocks_under_a_plain_meta_have_one_machines_masks`
