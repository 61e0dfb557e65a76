# An actor forgot what it had added to its class

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** A running number on the class was 1 in every call.
- **Cause:** Each task begins by taking back what earlier ones did to a script's classes.
- **Fix:** That is skipped in an actor's process.
- **Test:** `tests/client/test_actor_lives.py::test_what_it_adds_to_its_class_lasts`
