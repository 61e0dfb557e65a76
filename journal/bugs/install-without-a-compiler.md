# Installed with no C compiler, every worker died of signal 11

Status: fixed

- **Found by:** a review of the design
- **Showed as:** `pip install .` succeeded, using Zig, and no worker could start a task process.
- **Cause:** The gate walks its section `nexts` as an array of structs. Zig's Clang had split each
  struct into its fields, since nothing took its address as a whole.
- **Fix:** The structs are marked `used`.
- **Test:** `.ci/run` installs with no compiler on `PATH`, and runs `slackwater demo`.
