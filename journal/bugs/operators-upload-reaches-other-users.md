# An operator's upload changes other users' answers

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** An operator uploaded a trial version of a preloaded module, and later called `client.run`. Another user's task used the rule that the trial registered, and gave 200 for 100.
- **Cause:** Before any set-up, its caller's uploads replace imported modules in the process that everyone's tasks are forked from. Only the module's own globals are put back.
- **Fix:** For other users the installed version now runs again, and so takes back what both register under one name. Still open: what the trial adds beside that, as to a list. Upload trial versions with a user's token.
- **Tried:** Two ways pass the test, but give a lone user wrong answers. If the upload does not run in that process, its uploader's `client.run` sees the old version. If the process is dropped afterwards, and task processes repeat the call, the next call lacks what this one did. It needs a separate line of processes for each operator's uploads. Even then, the call would have to be made again for the other users, without the upload: one that needs the upload would fail there, and one with an effect can't be repeated, so they would lose set-up that they have today.
- **Cost:** One more import in other users' processes.
- **Test:** `tests/cluster/test_import_path.py::test_an_operators_upload_registers_nothing_for_another_user`
