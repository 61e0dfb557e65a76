# A change of a restored copy's token replaces the original's

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A backup was restored as a second cluster, under the same account on the scheduler's machine, and its token was changed. At the original's next restart, its workers and operators were refused, and the copy's token was an operator's there. It came with [the fix of restored tokens](restore-revives-ended-token.md).
- **Cause:** `runtime/scheduler/ended_tokens.py` named its note after the key to users' tokens, which every copy of a state folder shares. `give_token` obeyed the note even if the folder was not restored, and then asked no worker.
- **Fix:** The note is also named after the state folder's path. A backup that is restored to another path is checked as on another machine.
- **Test:** `tests/cli/test_tokens_of_copies.py::test_a_change_of_a_copys_token_leaves_the_originals_alone`
