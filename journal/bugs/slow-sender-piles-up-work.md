# A slowly sent job piles up on a few workers

Status: fixed

- **Found by:** a review of the night at its real width
- **Showed as:** In a shuffle of 18,000 files on 300 stand-ins, the fullest held 20 GiB with room for 12, and 938 of 1,125 GiB were then moved.
- **Cause:** Idle workers were sorted by their machines' names for each batch. A client that can't fill the slots thus gave everything to the first machines.
- **Fix:** Machines are still kept together, but in the order in which they fell idle. The fullest then held 7.4 GiB, and nothing was moved. Skipping the sort only for shuffles would have left the same fault in any other job.
- **Cost:** In the placement scenarios no time rose by over 0.4%. Two nights on four machines copied 6 to 9% more between them.
- **Test:** `tests/core/test_teams.py::test_what_a_slow_client_sends_goes_to_each_machine_in_turn`
