# An operator's upload changed other users' answers

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** An operator uploaded a trial version of a preloaded module, and later called `client.run`. Another user's task used the rule that the trial registered, and gave 200 for 100.
- **Cause:** Before any set-up, its caller's uploads replace imported modules in the process that everyone's tasks are forked from. Only the module's own globals are put back.
- **Fix:** Workers know which users have tokens. If any has, an operator's call is refused where its upload would replace an installed module that this process has imported. Plugins are set up with the installed version, since a worker that joins later has no caller to refuse, and registering one is refused by the same rule. If an upload ran there before there were tokens, their holders' tasks fail on that worker until it is restarted.
- **Limit:** Holders of the cluster's token are all operators, whose set-up reaches each other. For them the installed version runs again, which takes back only what both register under one name. A call that itself imports an upload is set-up like any other.
- **Tried:** Two ways give a lone user wrong answers. If the upload never runs in that process, its uploader's `client.run` sees the old version. If the process is dropped afterwards, and task processes repeat the call, the next call lacks what this one did. A separate line of processes for each operator's uploads would have to make the call again for other users, without the upload: one that needs the upload would fail there, and one with an effect can't be repeated.
- **Cost:** On a cluster with users' tokens, such an operator makes set-up calls under another name.
- **Test:** `tests/cluster/test_import_path.py::test_an_operators_upload_registers_nothing_for_another_user`, and the test after it
