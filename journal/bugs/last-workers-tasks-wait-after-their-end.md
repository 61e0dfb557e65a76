# The tasks of a cluster's last workers waited 300 s after those had ended

Status: fixed

- **Found by:** a test of truces, with each worker in a process namespace of its own
- **Showed as:** A pool was reclaimed while long tasks ran. Its workers exited in good order and
  replacements joined, but the last one's task waited for `longest_outage`. So it did after Ctrl-C of
  an only worker, and after its container was restarted.
- **Cause:** With its [jury](../truces.md) gone, nothing told the scheduler that such a worker's runs
  had ended.
- **Fix:** A worker says so as it exits, once its task processes are gone. For one that was killed,
  it counts that its port refuses calls while another has joined from the same host, with the same
  name or after a reboot. A refusal alone might be a firewall's, and a namesake alone a mistake.
- **Left:** Workers that are killed, or exit with no scheduler, and are replaced on other hosts still
  cost that wait or `retire --gone`.
- **Test:** `tests/cluster/test_farewells.py`
