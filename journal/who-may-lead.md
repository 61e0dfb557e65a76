# Who may lead

## The problem

Five scripts had a scheduler lead without confirmed work. The decision was spread over a coroutine
that awaited etcd between its steps, and the simulator ran a paraphrase of it with no new names.

## The rule

`election.decide` is one function of one snapshot, and the simulator calls that function. A rival
that is empty, restored or given up can't say who joined it. Someone else must:

| Witness | Why it counts |
|---|---|
| A worker that knew this scheduler | It has been told of every standby since. A newer worker has not |
| The former name's mark, with a second folder, if etcd has kept running | Nobody went past the mark |
| The file `restored`, under a new name | An operator has chosen this past |
| `slackwater lead` | An operator says so |

A worker that was cut off knows less than it thinks, as a later test showed. So each scheduler also
enrols in etcd before it leads or follows. A folder that lacks the former mark waits for all of those.

The former mark alone was tried first, as it spares a lone survivor the command. But an etcd that is
restored to the moment when a standby stopped looks just like a power cut then. With a second folder
that takes [four schedulers](bugs/two-old-folders-and-an-old-etcd.md).

Of 3,000 simulated stories, 2,991 end under a new name, and none of those loses a write. Two did
while the simulator could lose a scheduler that had already left: the survivor then gave up the
wrong one. Nothing waits for such a scheduler, so no operator would take a new name for it.

## An etcd that has kept running

That bug and [a folder that is rolled back unmarked](bugs/unmarked-old-folder-hides-a-later-standby.md)
both need an etcd that has gone back.

| Option | Outcome |
|---|---|
| Never believe the mark without a worker | Built first. It is safe, but two survivors beside a sound etcd then waited for an operator, and so would any restart with a standby behind |
| Compare etcd's keys or revision | A backup from the right moment has the same |
| Compare its Raft term | A restored snapshot starts its terms again, so they can meet |
| **Compare its processes' start times** | Chosen. No restore leaves a member's process running |

A folder notes each member's `process_start_time_seconds`, from its `/metrics`, as it leads or follows,
and [keeps that up to date](bugs/restarted-etcd-counts-as-restored.md). Once there is doubt, over half must still be the same. They are only compared
for equality, so no clock matters. A member that hides its metrics counts as restarted. A snapshot of a
whole machine with its memory would pass.

## Skipping the roll call

A takeover can't wait for the dead leader, so it must trust etcd. A standby did so unless it had
been blind for 10 s.

| Option | Outcome |
|---|---|
| Lower that below the 3.5 s in which a standby is left behind | Rejected. When the leader's machine also had etcd's leader, the standby is blind for about as long, and would never take over |
| Watch the revision | A snapshot from during the pause never seems to go back |
| Keep a connection open to each member | Chosen. A restore stops the members, and an election does not |

The standby also sends an `Echo` at each beat, which returns behind the leader's writes. So it knows
when it last had all, and old pings in its socket prove nothing. It takes over if the connections to
half of the members have lasted from then until now. One was tried first, but that member
[may have missed the mark](bugs/one-member-vouches-for-etcd.md). Nor is half enough by itself: a
restored member and one that was paused can outvote the third. So each of those members is also
asked for the mark in its own copy.

A proxy that keeps its connections while etcd restarts would hide that, so the limit of 10 s stays
too. The members are counted from the `etcd` setting, since others may be out of reach.

It costs four `HEAD` requests a second to each member, and at a takeover one round trip and one more
for each member. If the leader is lost just as most members restart, the standby waits for it.

## Slow standbys

A write now waits at most 5 s for a standby that is heard. A link of their own for large values would
keep the cluster protected meanwhile, but each value would then need its own acknowledgement.
