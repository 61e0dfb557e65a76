# A program with its own `/proc` printed a loader error, and ran without the gate

Status: fixed

- **Found by:** a review of the design
- **Cause:** Programs inherited `LD_PRELOAD=/proc/PID/fd/N`.
- **Fix:** A task process gives its programs the library's real path. It is itself still started
  through the descriptor, so that replacing the package can't leave it without a gate. A copy in a
  temporary folder was set aside: that may be mounted `noexec`, and a killed worker would leave it.
- **Tried:** `verify_asan_link_order=0`, so that programs with AddressSanitizer start. They then die of
  signal 11, which is worse than the sanitiser's own refusal. That stays a stated limit.
- **Test:** `tests/cluster/test_machines.py::test_a_program_gets_the_gate_by_a_path_that_needs_no_proc`
