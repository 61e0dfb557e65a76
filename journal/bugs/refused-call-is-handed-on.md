# A refused call was fired and forgotten, or published, with no error

Status: fixed

- **Found by:** trying each use of a future on a full state disk
- **Showed as:** `fire_and_forget(client.submit(save, array))` returned, and nothing ever ran.
  `publish_dataset`, `Variable.set` and `Queue.put` returned too, and stored a lost future in place of
  any good value. An equal call failed again for as long as the refused future was held.
- **Cause:** `submit` no longer waits for a modest upload, so only the future learnt of the refusal.
  The scheduler takes a key that it never knew for a released one.
- **Fix:** The session fails any message that asks for a refused task or hands one on, and gives no
  refused future to an equal call (`client/session/refusals.py`).
- **Cost:** none. If it is the task that is refused and not its upload, the later message may have left
  already. It then raises, but may have taken effect.
- **Test:** `tests/client/test_refusals.py::test_a_refused_call_is_not_handed_on_unnoticed`
