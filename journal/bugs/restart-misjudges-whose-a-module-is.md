# `restart` misjudges whose a set-up's module is, if its name was worked out

Status: open

- **Found by:** an independent test of the fix for [set-up's old version](set-ups-module-keeps-its-old-version.md)
- **Showed as:** `run` imports a module by a name that it works out, and a client edits some module, and calls `restart` and `run`. The module then keeps its old code if another client has ever called `run`, or if the first names no module of its own. It silently loses another client's set-up if the first had also imported it by name. And a client that only called `run` can be told to call it again.
- **Cause:** A process learns whose a module is from the names in each call. Modules that no call names count for every later caller, even one that has closed.
- **Fix:** None yet. Each guess at the owner has traded one wrong answer for another. Telling every other client that has set up to call `run` again would be exact, but fails bystanders. Upload the module.
- **Test:** `tests/recall/test_unnamed_modules.py`
