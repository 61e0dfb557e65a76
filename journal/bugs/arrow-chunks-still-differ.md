# Arrow's chunks can still differ from one machine's

Status: open

- **Found by:** comparisons of chunks, while [floats](arrow-floats-lose-their-chunks.md) and [written files](parquet-written-in-batches-has-other-bytes.md) were fixed
- **Showed as:** Values are right. A Parquet file's pages can end elsewhere, and a sum of `double[pyarrow]` can differ in its last digits.
- **Cause:** Text that is stored or shuffled becomes one chunk, and so does text that batches read with `filters` or from several files. Floats get other chunks if a shuffle's step moves no row, since pandas then keeps the earlier ones, or if the shuffle follows Dask's stages.
- **Fix:** Not yet. Notes would have to say which steps move rows, as `exchange/orders.py` does for NumPy's floats. Keeping text's chunks would slow every shuffle of text. `Route.reach` says only which nodes a source's rows pass, and not whether they were in order there, so it can't stand in for such notes. Nothing was built.
- **Test:** `tests/batches/test_layouts.py::test_shuffled_text_has_dasks_chunks`, and the one before it
