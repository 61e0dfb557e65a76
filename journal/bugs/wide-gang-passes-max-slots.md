# A gang of wide ranks passes its user's `max_slots`

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** With a most of 2, two ranks of four slots each ran on eight.
- **Cause:** `Gangs` compares the most with the number of ranks, and `Reservations.too_wide` sees no ranks.
- **Fix:** Every slot of every rank counts.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_max_slots_counts_each_slot_of_a_gang`
