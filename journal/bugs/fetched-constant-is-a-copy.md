# A fetched constant was not the one that its class has

Status: fixed

- **Found by:** an independent test of the fixes to arguments, stored values and classes
- **Showed as:** With `State.ON = State()` in a script, `frame.state == State.ON` was false in every
  row of a fetched frame. So too in an array, a deque, an error, a partial and a bound method, or
  beside an enum that the constant holds. No release had this.
- **Cause:** Since `fetch-cuts-a-class-off.md`, a class keeps its objects and the value is given
  them. That reached only dicts, lists, sets, tuples and instances, and gave up silently.
- **Fix:** Arrays and deques are given the originals too. If some copy still can't be replaced, the
  value keeps them all, and the class takes the copies of only those attributes that share them.
- **Cost:** One more walk of a value that holds its class's objects. In the last case the script's
  other names for those objects are cut off: see `some-shared-values-still-part.md`.
- **Test:** `tests/serialization/test_script_classes.py::test_a_fetched_constant_is_the_one_that_its_class_has`
