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

## The rules in detail

### Addresses

Servers listen on loopback unless `--host` says otherwise. With `0.0.0.0`, or with the machine's own
name where that resolves to loopback, they listen on every address. Such a worker advertises the
address by which it reaches the scheduler. On the scheduler's own machine, it advertises that of the
default route.

A scheduler tells its workers its own address: `--contact-address`, or else the one that it listens
on, unless that is loopback. If the address that they were given fails, as a proxy's or a Service's
may, they try that one too, and join only a scheduler with the same state folder. A worker with no
scheduler tries at least four times a second, soon looks names up only about once a second, and logs
one warning after 10 s.
