# A class's large global is hashed for each call

Status: fixed

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** 100 submits on a future whose class names a frame of a million rows take 10.7 s, against 1.7 s in version 0.4.
- **Cause:** The frame was pickled for each call, to see [an edit in place](edit-to-large-class-data-is-missed.md).
- **Fix:** Frames and arrays are first hashed as they lie in memory, with objects by their addresses, and are pickled only if that has changed (`serialization/glances`). A million rows with a column of objects take 0.6 ms in place of 240.
- **Cost:** Every edit is still seen, so each call still reads the bytes once, and a small frame takes 50 µs. Lists, dicts and objects with their own way of being pickled are read as before. A column's strings stay alive until the next call after it is dropped.
- **Test:** `tests/serialization/test_script_classes.py::test_a_global_frame_is_not_pickled_for_each_call`
