# A client whose own code kept the GIL lost its futures

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A program spent over 90 s in one call that keeps the GIL. Its futures then raised
  `SessionLost`, and what it had scattered was gone.
- **Cause:** Its link's thread could not ping. The scheduler closed the link after 30 s, and ended
  the session `client_grace` later.
- **Fix:** The link is still given up, so that a queue's unconfirmed value goes back, but its socket
  stays open. While the client's machine acknowledges pings on it, the grace period does not start.
  A fork of the client closes its copy of the socket, or it would keep a dead parent's work.
  A scheduler that restarts meanwhile has no such socket, and waits only for `client_grace`.
- **Cost:** A suspended client keeps its work until it ends. So does one behind a proxy that keeps
  the connection open.
- **Test:** `tests/client/test_broken_links.py`
