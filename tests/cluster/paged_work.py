"""Random programs whose answers show whether any byte of their memory was lost."""

import ctypes
import mmap
import os
import random
import socket
import struct
import tempfile
import threading
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np

MIB = 1 << 20
PERF_EVENT_OPEN, USERFAULTFD = {"x86_64": (298, 323), "aarch64": (241, 282)}[os.uname().machine]
CACHESTAT = 451


def confine():
    """Takes from this process and its children all privileges, and what Docker forbids."""
    libc = ctypes.CDLL(None)
    steps = [(0x20, 0, 0, 0)]
    for number in (PERF_EVENT_OPEN, USERFAULTFD, CACHESTAT):
        steps += [(0x15, 0, 1, number), (0x06, 0, 0, 0x50001)]  # EPERM
    steps.append((0x06, 0, 0, 0x7FFF0000))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    for capability in range(41):
        libc.prctl(24, capability, 0, 0, 0)  # PR_CAPBSET_DROP, which tells at the next exec
    assert libc.prctl(38, 1, 0, 0, 0) == libc.prctl(22, 2, program, 0, 0) == 0


def noise(size, seed):
    return np.random.SFC64(seed).random_raw(size // 8)


class Program:
    """Holds about `size` bytes in blocks of every kind, and does something to one at each step."""

    def __init__(self, seed, size, is_alone):
        self.is_alone = is_alone
        self.random, self.size, self.blocks, self.digest = random.Random(seed), size, [], 0

    def run(self, steps):
        makers = self.array, self.zeros, self.grown, self.reserve, self.from_file, self.objects
        users = self.change, self.read, self.poke, self.free, self.send, self.discard, self.fork
        for _ in range(steps):
            while sum(size for size, _ in self.blocks) < self.size:
                size = int(self.size / 2 ** self.random.uniform(1, 8)) // 4096 * 4096
                self.blocks.append((size, self.random.choice(makers)(size)))
            self.random.choice(users)(self.random.choice(self.blocks)[1])
        for _, block in self.blocks:
            self.read(block)
        return self.digest

    def array(self, size):
        return noise(size, self.random.randrange(1000))

    def zeros(self, size):
        return np.zeros(size // 8, np.uint64)

    def grown(self, size):
        piece, whole = self.array(size // 16).tobytes(), bytearray()
        for _ in range(16):
            whole += piece
        return whole

    def reserve(self, size):
        block = mmap.mmap(-1, size // 2, mmap.MAP_PRIVATE)
        np.frombuffer(block, np.uint8)[:] = 7
        return block

    def from_file(self, size):
        whole = np.empty(size // 8, np.uint64)
        with tempfile.TemporaryFile(dir="/var/tmp") as file:
            os.writev(file.fileno(), [self.array(size)])
            assert os.preadv(file.fileno(), [whole], 0) == size
        return whole

    def objects(self, size):
        return [b"%1000d" % n for n in range(size // 1100)]

    def change(self, block):
        if isinstance(block, list):
            block.reverse()
        elif isinstance(block, mmap.mmap):
            block.resize(len(block) + 64 * 4096)
        elif isinstance(block, bytearray):
            block += bytes(len(block) // 4 // 8 * 8)
        else:
            block += np.uint64(3)

    def read(self, block):
        for each in block if isinstance(block, list) else [block]:
            self.digest = zlib.crc32(each, self.digest)

    def poke(self, block):
        for _ in range(0 if isinstance(block, list) else 20):
            block[self.random.randrange(len(block))] = 1

    def free(self, block):
        self.blocks = [each for each in self.blocks if each[1] is not block]

    def send(self, block):
        """The kernel reads one block and writes another, while both may be paged out."""
        data = memoryview(b"".join(block) if isinstance(block, list) else block).cast("B")
        copy, (one, other) = bytearray(len(data)), socket.socketpair()
        with one, other, other.makefile("rb") as stream:
            sender = threading.Thread(target=one.sendall, args=[data])
            sender.start()
            assert stream.readinto(copy) == len(data)
            sender.join()
        self.read(copy)

    def discard(self, block):
        if isinstance(block, mmap.mmap):
            block.madvise(mmap.MADV_DONTNEED, 0, len(block) // 2 // 4096 * 4096)

    def fork(self, block):
        """Neither side sees what the other then changes."""
        if not (isinstance(block, np.ndarray) and self.is_alone):
            return
        answer, answering = os.pipe()
        if not (child := os.fork()):
            try:
                block ^= np.uint64(5)
                os.write(answering, b"%d" % zlib.crc32(block))
            finally:
                os._exit(0)
        block += np.uint64(1)
        os.close(answering)
        self.digest ^= int(os.read(answer, 20))
        os.waitpid(child, 0), os.close(answer)


def random_work(seed, size, threads=1, steps=12):
    programs = [Program(seed * 100 + n, size // threads, threads == 1) for n in range(threads)]
    if threads == 1:
        return [programs[0].run(steps)]
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(Program.run, programs, [steps] * threads))
