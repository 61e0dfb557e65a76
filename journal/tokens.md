# A token for each user

All users shared one token, and shares went by connection: one user with 50 clients made another's
single task wait 43 s. Users needed names that they can't mistype, issued and revoked while the
cluster runs.

| Option | For | Against |
|---|---|---|
| A random secret for each user, stored by the scheduler | Plain | Clients fetch from workers directly, so every worker would need every secret, and the state folder would hold them |
| A certificate for each user | Standard | Files to hand out, and links within a machine don't use TLS |
| **An HMAC of a random number, the ticket, under the cluster's token** | Any worker checks it with what it has. The state folder holds only tickets | Workers don't know of revocations |

The last was chosen; the others were not built. The ticket travels in the handshake, and the token
itself never does. The scheduler refuses a revoked ticket, and drops its clients within a policy
cycle. A worker would still serve it a result whose key and checksum it already knew, which is
acceptable where tasks are not isolated from each other anyway.

A client inside a task must not get the cluster's token, or any task could retire workers by
mistake. Its ticket is its parent session's number with the top bit set. The worker derives that
token with no message, and the scheduler accepts it only while the parent or its tasks remain.

An old copy of the state folder would bring a revoked ticket back. So a change of ticket is stamped
like a published name, and workers remember the stamp.
