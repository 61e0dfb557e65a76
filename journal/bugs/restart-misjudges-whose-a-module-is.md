# `restart` misjudges whose a set-up's module is, if its name was worked out

Status: fixed

- **Found by:** an independent test of the fix for [set-up's old version](set-ups-module-keeps-its-old-version.md)
- **Showed as:** `run` imports a module by a name that it works out, and a client edits some module, and calls `restart` and `run`. The module then keeps its old code if another client has ever called `run`, or if the first names no module of its own. It silently loses another client's set-up if the first had also imported it by name. And a client that only called `run` can be told to call it again.
- **Cause:** A process learnt whose a module is from the names in each call. Modules that no call named counted for every later caller, even one that has closed.
- **Fix:** Modules have no owners. The restarted client [imports all of them afresh](../what-a-job-has-imported.md#after-restart). Only what its calls really import is replaced, and another caller fails only if it really imports one of those.
- **Test:** `tests/recall/test_unnamed_modules.py`
