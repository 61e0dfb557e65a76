# A debugging test failed now and then

Status: fixed

- **Found by:** a run of the whole test suite
- **Showed as:** `recreate_error_locally` raised `AttributeError: module 'pandas' has no attribute 'get_option'`, if one process happened to run three test files in a certain order.
- **Cause:** `system/arithmetic.py` remembered a module before it had seen that its change fits, and so kept the empty stand-in that `tests/libraries/test_unknown_versions.py` offers to every change.
- **Fix:** It remembers the module only once the change is made.
- **Cost:** none
- **Test:** `tests/client/test_arithmetic.py::test_a_module_that_does_not_fit_is_not_remembered`
