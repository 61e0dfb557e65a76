# An unmarked call's effect is repeated with the chain that it is fused into

Status: fixed

- **Found by:** a review of fusion
- **Showed as:** A `delayed` call adds rows and returns their count. Its only user makes a large
  result, which is lost. The rows are added again, with no error.
- **Cause:** The two calls are one task, so the count is never a result that could be kept.
- **Fix:** A chain reports the small, plain results of its inner steps, and [a second run goes on from there](../finished-work.md#inside-a-chain).
  A step that returns an object of another type, or whose chain never finished, may still run again.
- **Cost:** A look at each inner result's type, and up to 2 KiB of journal for such a chain
- **Test:** `tests/cluster/test_effects_in_chains.py::test_the_effect_is_not_repeated[unmarked]`
