# `client.run` hangs in a task that has had a child beside a tied plugin

Status: fixed

- **Found by:** an independent test of nested tasks
- **Showed as:** A task had a [guest](../guests.md), and then called `client.run`. That never returned, where it should [fail and name the plugin](tied-plugin-holds-up-a-call.md). No release had this.
- **Cause:** The call was sent as a guest, as all later descendants are. It still waited for the host's process, but was no longer counted as held up.
- **Fix:** Set-up is never a guest.
- **Test:** `tests/core/test_guests_calls.py`
