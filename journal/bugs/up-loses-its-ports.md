# `up --standbys` can fail because a connection has taken its port

Status: fixed

- **Found by:** a test that failed once on a busy machine
- **Showed as:** "can't listen on port 36761: Address already in use".
- **Cause:** Free ports were found and closed again, seconds before their servers listened.
- **Fix:** They stay reserved, as a `LocalCluster`'s is.
- **Test:** `tests/standby/test_second_up.py::test_its_ports_are_given_to_no_one_else_while_its_servers_start`
