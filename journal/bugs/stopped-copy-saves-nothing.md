# A task succeeds though its argument's finaliser saved nothing

Status: fixed

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** A task changes an argument whose `__del__` removes a checkpoint and writes it anew. The old one stayed, with only a message. Version 0.4 saved it.
- **Cause:** A copy is stopped before it removes the original's files, and a hook can't skip one call.
- **Fix:** [The task fails](../live-objects.md#arguments-that-have-finalisers), naming the class, the path and the way out. That is a stated limit.
- **Cost:** Also fails a changed copy that goes on to call anything not known to be harmless.
- **Test:** `tests/cluster/test_lent_arguments.py::test_a_task_fails_if_its_copy_is_stopped_before_it_saves`
