# Healthy workers behind a full queue were given up

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two machines shuffled over 20 Mbit/s with a queue of 25 packets. Workers were lost
  as silent.
- **Cause:** Grace went by the round trip. `ss` showed 20 to 60 ms on the links that fell silent,
  and up to 12 retransmissions: the queue dropped packets without delaying the rest much.
- **Fix:** Each link's recovered losses are read from the kernel once a second. A machine with some
  at two looks in 20 s gets the longest grace. A cut link recovers nothing, and a frozen worker's
  loses nothing. The shuffle then lost no worker in 2 runs of 2.
- **Cost:** A worker that really freezes on such a machine is worked around after 24 s, not 4.
- **Test:**
  `tests/runtime/test_worker_links.py::test_a_worker_is_not_silent_while_its_machines_links_lose_packets`
