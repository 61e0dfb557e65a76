# Tasks run the old upload of a module that the client has reloaded

Status: fixed

- **Found by:** use in a notebook
- **Showed as:** After an edit under `%autoreload`, a function gave 102 in the notebook and 3 in a task.
- **Cause:** A module's function is sent by its name, and workers have the module as it was uploaded.
- **Fix:** Submitting raises until the file is sent again (`client/reloads.py`). A finder that finds nothing notes the file's digest at each import and reload. `%autoreload` patches functions without an import, so under it any edit counts.
- **Tried:** Sending it again unasked was rejected. A small upload reaches other clients' tasks, a zip can't be rebuilt, and the file may have been edited once more since the reload. Refusing on any edit would fail a running script when its folder is updated.
- **Cost:** Under `%autoreload`, one `stat` for each uploaded Python file and submission.
- **Test:** `tests/cluster/test_reloaded_uploads.py`
