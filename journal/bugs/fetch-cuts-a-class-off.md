# A fetch cut a class off from the script's settings

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** With `settings = SETTINGS` in a class, a sweep that fetched an instance each time
  used its first rate throughout. A fetch also put back an old descriptor or `__version__`.
- **Cause:** A load replaced the attributes that were alike on both sides, or had no version, by
  their copies.
- **Fix:** In a client, a load sets only what a task has changed. Where the loaded value holds a
  copy of one of the class's objects, it is given the original. Descriptors and scalars such as
  `__version__` have versions.
- **Cost:** A fetch of such a class's instance walks the value once. For copies that can't be
  replaced, see `fetched-constant-is-a-copy.md`.
- **Test:** `tests/serialization/test_script_classes.py`, "a fetch leaves a class tied to the
  script's objects" and "a fetch undoes no setting"
