# A slow link repeats finished tasks' side effects

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** 28 of 128 requests were sent twice, with no worker lost.
- **Cause:** A full queue makes a worker count as unreadable, and that path made its results again without asking about effects.
- **Fix:** It asks what every other optional second run asks, of the task and its released inputs. Such a result is awaited until `holder_timeout`, so a job behind a dead link now waits 180 s for it, and not 12.
- **Test:** `tests/core/test_generations.py::test_an_unreachable_copy_is_awaited_before_a_side_effect_is_repeated`
