# Finding the scheduler again

## A second route

After a restart, one node learnt a Service's new route 10 s after the others. Its worker was given up
1.5 s after they were back, and the night's script with it, though the scheduler's own address worked
all the time. Only standbys were named to workers.

| Option | Outcome |
|---|---|
| Wait longer for the last worker | Every restart with a dead worker pays |
| Name the scheduler in the standbys' list | A candidate takes those for rivals, and clients get them too. An address that has passed to another cluster with the same token would be joined |
| Race the two addresses | Doubles the handshakes when everyone calls at once |
| **Call the own address only while no other is in a handshake, and ask for its state folder's number first** | Chosen |

A scheduler on loopback names nothing unless it has a `contact_address`, as only a tunnel leads there.
So a test's proxy still cuts what it did. A new pod has a new IP address, so the manifest gives the
scheduler a headless Service's name. A script's own client still has only the given address.

## Look-ups

With the scheduler away, each worker sent 20 DNS queries a second, and logged nothing.

The usual back-off of several seconds was not built: a restarted scheduler waits only 1.5 s for the
next worker. So tries slow only from 0.1 s to 0.25 s, and it is the look-up that backs off. An answer or
a failure is reused for a tenth of the wait so far, and at most 1.1 s. A name that stays costs no delay,
and one that moves is seen within 1.25 s.
