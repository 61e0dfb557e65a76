# An edit long after `restart` fails every task of a client with a plugin

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** A notebook began with `restart`, and registered a plugin. After a comment was added to the plugin's module, even `submit(abs, -1)` failed.
- **Cause:** Any edit counted, once the client had ever called `restart`.
- **Fix:** An edition has each file's first digest since the restart. A module that set-up has in that version stays. For a file that the edition lacks, any edit counts until the client's next call of `run` or `register_plugin`.
- **Test:** `tests/recall/test_editions.py::test_restart_has_no_bearing_on_an_edit_that_comes_after_it`
