# After an upgrade of pandas, published frames can't be made again

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A deterministic frame with a timestamp column is published and read under pandas
  3.0.6. The whole cluster is stopped, and started with 3.1.2. With the default spill folders it
  must be recomputed, and gives `ResultDiverged`. So does an upgrade from 2.3.3. Arrays and bags
  held, and so did Dask 2026.8 to 2027.1.
- **Cause:** A checksum covers pandas' private state (a DatetimeArray's `_freq` and `_readonly`),
  and still binds under another version (`core/scheduler/generations.py`). The state folder does not
  note which libraries made a result.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_pandas_upgrade_loses_datasets.py::test_a_dataset_is_made_again_under_a_later_pandas`
