# A published dataset that came of a saved result did not always reach the store

Status: fixed

- **Found by:** a check of second runs, which failed now and then
- **Showed as:** A task read a table of 30 MiB by `POST`, and six parts of it were published. In 6 of 7 runs on crowded cores the store got one of them or none, and `status` said that none was to come. No data was lost.
- **Cause:** The table was saved for its side effect. Once only its parts needed it, it counted as their lineage, so they were saved in the state folder in its place. The store takes nothing that is there. Which came first, that or the publication, was a race.
- **Fix:** Large results that are saved for their side effects have room of their own. They count as lineage only once a quarter of it is taken, so results are no longer copied to the state folder to free room that is not short. The check then held in 8 of 8 runs.
- **Cost:** Up to a quarter of `saved_per_user` may stay taken, where at most half as much of the state quota would have been. Past that quarter, such parts are still saved in the state folder and not in the store.
- **Test:** `tests/core/test_large_saves.py::test_what_came_of_one_takes_its_place_only_if_the_room_is_running_short`
