# On a full disk, `nodes` does not start, or leaves a former worker's results unused

Status: fixed

- **Found by:** a reading of a fix
- **Showed as:** "can't write to the spill folder", though the folder has results that jobs wait for.
  With a little room and fewer workers than before, some results are made again.
- **Cause:** `nodes` made a scratch folder there, and one worker without a folder ended them all. A
  spill file that could not be appended to another was left, and the part that was copied stayed.
- **Fix:** With `--spill-dir` its scratch folder is in `/dev/shm`. A worker whose folder can't be made
  is left out. A file that can't be moved gets its worker again, and the partial copy is removed.
- **Cost:** Such a start has more or fewer workers than were asked for, and says so. With a given
  `memory_limit`, each further worker adds that much.
- **Test:** `tests/deploy/test_nodes.py::test_results_are_found_with_fewer_or_more_workers`
