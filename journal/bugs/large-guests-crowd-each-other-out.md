# Beside a tied plugin, children with large inputs may fail for memory though each would fit

Status: open

- **Found by:** an independent test of nested tasks
- **Showed as:** Eight [guests](../guests.md) each took and gave 61 MiB, on four slots under a cap of 512 MiB. One run gave the answer in 50 s, and another failed with `ClusterFull`. No child ran twice.
- **Cause:** Steps take turns in the host, but each guest's own process first loads and copies its inputs. It then counts as having had an effect, so it can't give way.
- **Fix:** None yet. A guest could wait for its turn before it loads anything. Declare the plugin's `scope`.
- **Test:** `tests/cluster/test_large_guests.py::test_large_guests_take_turns`, which is not run by default
