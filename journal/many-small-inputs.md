# Many small inputs

On 2,000 workers, a task that takes 500 inputs of about 3 KB from 500 workers waited 3 to 12 s for them, with idle cores.
A worker fetched from 8 peers at a time, and a new link takes five round trips to its first result: 50 to 190 ms there.

## The change

A fetch of at most 64 KiB from one peer takes a turn of another kind. There are a quarter as many of those as the links that
exchanges may keep, which follows the cap and the descriptor limit: 48 at a cap of 256 MiB, and never over 64 or under 8.
Larger fetches keep their 8 turns. One that grows while its link opens gives back its turn, and waits for one of those.

## Figures

One `Peers` fetched 3,000 bytes from each of 500 addresses, under TLS. Behind them were two processes, whose relays held back each
answer by 20 ms, since the kernel had no `netem`. All shared four cores of a machine whose load was 60 to 80. Every input came intact.

| Links at once | Seconds, each run | With no delay | Longest turn of the loop, s | Memory added, MiB |
|---|---|---|---|---|
| 8, as before | 15.1, 15.5, 17.0, 12.9, 21.0 | 8.7 | 0.11 to 0.17 | 1.3 |
| 48 | 7.7, 8.3 | | 0.33, 0.44 | 1.8 |
| **64** | 6.2, 5.8, 7.6 | 7.7 | 0.27 to 0.56 | 2.5 |
| 128 | 6.3, 6.1 | | 0.45, 0.61 | 5.6 |
| 256 | 5.5 | | 0.60 | 8.0 |

With 64, the delay no longer shows. What is left is computing: about 3 s in the reader, or 6 ms a link on that busy machine, and
the stand-ins' own. We began with 128, which was no faster. Handshakes that arrive together are computed in one turn of the loop,
and 0.8 s of silence has a worker passed over, so we took the smaller number. The longer turns are this change's cost.

It was not measured on a quiet machine, or again on the fleet. There, eight rounds in place of 63 would take 0.4 to 1.5 s, if the
reader's core keeps up. Going further needs fewer handshakes, such as one link to each machine, which was not built.
