# Tasks imported an older module than their script or their latest upload

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A script and its tasks ran different modules of one name, even another user's. An upload in a script was ignored, `pricing-1.0.zip` beat a later `pricing-1.1.zip`, an outer block's package beat an inner one's, and a task's program imported the installed version.
- **Cause:** Four places ordered the path, by age or by name, and none knew the script's folder.
- **Fix:** The client orders a kit newest first, `Files._resolve` adds uploads likewise, and nothing sorts them again. A kit names the script's folder. A small upload is also shipped as a package if its client has any. Tasks get the path as `PYTHONPATH` too.
- **Cost:** `--working-dir` now comes before `--package`.
- **Test:** `tests/cluster/test_import_path.py`, `tests/cli/test_submit.py::test_tasks_import_what_their_script_does_until_it_uploads_another`
