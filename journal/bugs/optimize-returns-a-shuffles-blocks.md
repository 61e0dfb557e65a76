# `dask.optimize` of a frame can compute to a shuffle's blocks

Status: fixed

- **Found by:** an independent test of dataframes, with random jobs
- **Showed as:** A frame of 120 rows was shuffled and went through `to_bag().to_dataframe()`. After `dask.optimize`, it computed to 4 items, with no error. One machine gives the rows. Further steps raise "'Rows' object is not subscriptable" or "this result has format 255".
- **Cause:** From reading: `dask.optimize` gives `FrameBase._postpersist` the whole graph, and that takes all of its keys, sorted, for the frame's. Dask is right only if the frame's own sort first. An exchange's keys come before them.
- **Fix:** A frame that would get other keys than its own is given back as it was. That also ends Dask's own wrong answer where a frame's last step does not sort first.
- **Test:** `tests/libraries/test_optimised_frames.py::test_a_shuffled_frame_that_went_through_a_bag_keeps_its_rows`
