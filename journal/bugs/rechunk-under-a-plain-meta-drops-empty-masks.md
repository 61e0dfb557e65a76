# A rechunk of masked blocks under a plain `meta` dropped other empty masks than Dask's

Status: fixed

- **Found by:** an independent review of [values that part](some-shared-values-still-part.md)
- **Showed as:** A block with no masked cell had `nomask` where Dask's has a full mask of `False`. Its values and masked cells were right.
- **Cause:** One exchange stands for several of Dask's steps, [unless the `meta` is masked](rechunk-drops-empty-masks.md). A block that
  Dask's last step only cuts keeps a mask if anything was masked in the block that it was cut from.
- **Fix:** A masked source notes the blocks of each earlier step in which it has masked cells. The survey in exchange/casts.py follows
  those through Dask's steps, and says which outputs keep a mask. Tasks that a release stored give the bytes that they gave.
- **Cost:** Each source's task is told where the earlier steps cut it, as runs of widths. The notes of other arrays are as before.
- **Test:** `tests/graph/test_parted_values.py::test_masked_blocks_under_a_plain_meta_have_one_machines_masks`,
  `tests/exchange/test_differential.py::test_masked_blocks_under_a_plain_meta`
