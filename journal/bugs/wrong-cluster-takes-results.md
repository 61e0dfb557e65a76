# A worker that has joined the wrong cluster leaves its results there

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker is started with its spill folder and another cluster's address, where its token works too. It gets SIGTERM, and is started with the right address. Its folder is empty, and its unseeded results give `ResultDiverged`. After SIGINT they are all there.
- **Cause:** A leaving worker hands its unclaimed copies to any other worker, and deletes its own (`core/replicas/bequests.py`; `core/worker/enrolment.py`, `handed_over`).
- **Fix:** It keeps its own as well, and writes them to its spill folder as it exits.
- **Cost:** They take room on both workers, until `slackwater unclaimed --delete`.
- **Test:** `tests/cluster/test_restoring.py::test_it_comes_back_with_its_results`
