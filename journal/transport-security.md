# Transport security

## The problem

Traffic that leaves a machine must be encrypted and authenticated with nothing but the token.
A worker has 256 MiB in all, so what strangers can make it hold must be small, while a busy
scheduler must still take in 2,000 workers at once.

## The design

A link is plain if both ends see the other on their own machine, and TLS 1.3 otherwise. The
scheduler makes a throwaway certificate and hands it to workers. No authority vouches for it:
each end sends an HMAC, keyed by the token, of its role, both nonces and the certificate's hash.
A relay with its own certificate fails that proof at both ends.

What this leaves open:

- Whoever poses as a server gets one HMAC to test guesses against, so a token must be random.
  The generated ones have 256 bits.
- A plain link's proof is not tied to its sockets, so that tunnels work. A local user who takes
  over a port that a cluster's processes still dial could relay their handshakes.
- A flood that never stops and sends valid preambles can keep honest peers from opening new links.

## What TLS costs

Two processes on loopback with TLS forced; AMD EPYC virtual machine under other load, Python 3.11,
uvloop 0.24, OpenSSL 3.0.19, AES-256-GCM. Ranges are over two sets of runs.

| | Plain | TLS |
|---|---|---|
| One link, 32 MiB transfers | 2,100 to 3,200 MiB/s | 790 to 840 MiB/s |
| Sender's CPU for 1 GiB | 0.3 to 0.5 s | 1.1 to 1.3 s |
| Receiver's CPU for 1 GiB | 0.2 s | 1.0 to 1.2 s |
| CPU to send a small frame, system call included | 7 µs | 9 µs |
| Connecting, with the proof | 0.4 ms | 8 to 9 ms |
| The server's CPU for that | 0.2 to 0.3 ms | 4 ms |
| Memory for a link, new | 7 KiB | 29 KiB |
| The same after receiving 1 MiB | 7 KiB | 53 KiB |

Most of the handshake is the key exchange. The test machine's OpenSSL configuration puts P-384
first. In memory, the server's part took 1.9 ms with that and 0.3 ms with X25519 or P-256. An Ed25519
certificate changed nothing. Slackwater leaves the choice of group to the host: pinning one would
override a site's policy and shut out post-quantum groups.

## Whose TLS transport

| | Memory after receiving 1 MiB | One link |
|---|---|---|
| uvloop's | 542 KiB | 1,080 to 1,510 MiB/s |
| `ssl.SSLObject`, a record at a time (`net/tls.py`) | 53 KiB | 790 to 840 MiB/s |

uvloop's is faster, but 64 peers would cost a worker 34 MiB. Its source also shows that it drops
buffered data if the peer closes while reading is paused. Links between the test machines run at
56 to 260 MiB/s, so the smaller one was chosen. One link will not fill a 10 Gbit/s network.

## Strangers

A listener seats a fixed number of unproven connections, fewer still in the TLS handshake, and
leaves the rest in the kernel's backlog. A stranger loses its seat early only while others wait.
Here 1,000 strangers connect to a listener with `max_connections=64`, and an honest peer follows.

| Each stranger sends | Added memory | The honest peer's wait |
|---|---|---|
| Nothing | 1.2 MiB | 1.1 s |
| Random bytes | 1.1 MiB | 0.1 s |
| A preamble | 1.2 MiB | 7.1 s |
| A preamble asking for TLS | 1.8 MiB | 8.3 s |
| That, then random bytes | 1.9 MiB | 0.2 s |
| That, then the header of a 128 KiB ClientHello | 3.4 MiB | 8.2 s |

## What failed

The first listener awaited each accepted socket's set-up and queued newcomers on an
`asyncio.Lock`. Each costs a turn of the loop, which only shows when turns are long. Now it accepts
until the backlog is empty and hands seats over directly. With 2,000 peers connecting at once:

| Server | First listener | Now |
|---|---|---|
| Plain, idle | 0.4 s | 0.3 s |
| Plain, 20 ms of work a turn | 361 got in within 15 s | 0.5 s |
| TLS, idle | 5.0 s | 7.0 s |
| TLS, 20 ms of work a turn | 333 got in within 15 s | 9.8 s |

The first listener also served the TLS queue oldest first, which kept the honest peer behind a
flood out for over 12 s.

## TLS beside a client's busy threads

Each 16 KiB record gives up the GIL several times. Between real machines, fetching a 2 MiB result
took 56 ms from an otherwise idle client. A job that fetched 600 results one by one took 300 s from
a client whose other threads were computing. A first 200-node run in network namespaces, on a loaded
machine, failed its hang check on such a job. We believe that this was the cause, but did not show
it: the same seed then passed on real machines, slowly. Moving a client's transfers to a helper
process would avoid it, and is not built.
