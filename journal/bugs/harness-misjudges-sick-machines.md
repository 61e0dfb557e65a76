# The fault harness misjudged second runs on sick machines, both ways

Status: fixed

- **Found by:** an independent review of the checks, and seeds 8000008 and 8000026, which failed now and then
- **Showed as:** It excused a second run with no suspension, or after a cut however little there was to send, a crawl's restart after a side effect, and any suspension of a machine that had had any fault. Yet seed 8000008 failed `redone` or `needless-run` in two of three runs that kept to the manual.
- **Cause:** It inferred verdicts from the faults. It judged a link's rate only at the moment of the order, when the sick sender had slowed its readers' too. And it allowed an input's second run only once the stranded result's own was sent, which is called off if its taker ends meanwhile. It knew a cut machine only by relayed reads, which plain fetches don't report (seed 50).
- **Fix:** Suspensions are read from the scheduler's log and judged themselves. A timed link stands for 10 s, as the other rules do. An input that is gone may run once for each stranded result that is made from it. Any wait for a cut machine counts.
- **Test:** `tests/faults/test_checks.py`, from `test_a_crawl_excuses_no_start_after_a_side_effect` on
