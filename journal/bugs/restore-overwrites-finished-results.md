# A restored backup runs a finished job again, over the results that the newer folder needs

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A backup is made while a published job with unseeded inner tasks runs. The job finishes and is read. After its worker has been restarted, or has run over 1,024 more tasks, the backup is restored, and then the newer folder is put back. The job's outputs give `ResultDiverged`.
- **Cause:** The restored scheduler has no checksums for the job's released inputs, so it frees the outputs, which become unclaimed, and runs the job again. A worker keeps one copy for each key, so the new result deletes the unclaimed one (`core/worker/holdings.py`, `insert`).
- **Fix:** An unclaimed copy makes way for another generation, and is kept under a negative key. Each scheduler is offered both, and the one that it takes gets the key. Both are written out, found at a restart and handed over. A new copy with the same bytes is kept in the old one's place.
- **Cost:** The room of both, until `slackwater unclaimed --delete`. A worker that has one generation on record can't inherit the other, so `retire` then needs a second worker to take it.
- **Test:** `tests/cluster/test_restoring.py::test_the_newer_folder_still_finds_its_results`
