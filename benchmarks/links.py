"""The floor of an exchange between machines: each sends equal shares to the others over plain TCP.

Run it on all the machines at once, each with its own name first:

    python -m benchmarks.links MIB THIS_HOST HOST...

With two hosts it gives one link's rate.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

PORT = 8790
MIB = 2**20
WAIT_SECONDS = 60


def send(link, mib):
    block = bytes(MIB)
    with link:
        for _ in range(mib):
            link.sendall(block)


def drain(link):
    block = bytearray(MIB)
    with link:
        while link.recv_into(block):
            pass


def dial(host):
    deadline = time.monotonic() + WAIT_SECONDS
    while True:
        try:
            return socket.create_connection((host, PORT))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def exchange(mib, this_host, *hosts):
    others = sorted(set(hosts) - {this_host})
    share = int(mib) // len(others)
    with socket.create_server((this_host, PORT)) as server:
        server.settimeout(WAIT_SECONDS)
        outgoing = [dial(host) for host in others]
        incoming = [server.accept()[0] for _ in others]
    started = time.perf_counter()
    with ThreadPoolExecutor(2 * len(others)) as pool:
        sends = [pool.submit(send, link, share) for link in outgoing]
        for each in sends + [pool.submit(drain, link) for link in incoming]:
            each.result()
    seconds = time.perf_counter() - started
    print(f"{seconds:.2f} s, {share * len(others) / seconds:.0f} MiB/s each way")


if __name__ == "__main__":
    if len(set(sys.argv[2:])) < 2 or not sys.argv[1].isdigit():
        sys.exit(__doc__)
    exchange(*sys.argv[1:])
