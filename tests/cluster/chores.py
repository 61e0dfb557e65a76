"""Tasks for the tests. Each imports what it needs, so that a task process starts small."""

import math
import os
import random
import time
import zlib

from slackwater.system.linux import memfd_create

MIB = 1 << 20


def _pattern(seed, size):
    """Noise, so that a large block is never packed, and reaches the disk when it is spilled."""
    return (seed.to_bytes(8) + random.Random(seed).randbytes(8184))[: math.gcd(size, 8192)]


def block(seed, size):
    pattern = _pattern(seed, size := size & -8)
    return pattern * (size // len(pattern))


def is_block(value, seed):
    pattern = _pattern(seed, len(value) & -8)
    return len(value) > 0 and value.count(pattern) == len(value) // len(pattern)


def make(kind, mib):
    size = mib * MIB
    if kind == "bytes":
        return b"slack-01" * (size // 8)
    if kind == "str":
        return "slack-01" * (size // 8)
    if kind == "dict":  # about this much as objects
        return {number: str(number) for number in range(size // 140)}
    import numpy

    if kind == "array":
        return numpy.arange(size // 8)
    import pandas

    return pandas.DataFrame({name: numpy.arange(size // 32) for name in "abcd"}, copy=False)


def digest(value):
    """Reads all of a value without copying much of it."""
    if isinstance(value, dict):
        return sum(key == int(text) for key, text in value.items())
    if isinstance(value, str):
        return value.count("slack-01")
    if hasattr(value, "columns"):
        return [int(value[name].to_numpy().sum()) for name in value.columns]
    return zlib.crc32(value)


def use(mib, seconds=0.0, *_):
    scratch = b"\1" * (mib * MIB)
    time.sleep(seconds)
    return len(scratch) // MIB


def hoard(piece=MIB):
    pieces = []
    while True:
        pieces.append(b"\1" * piece)


def wait_for(path):
    while not os.path.exists(path):
        time.sleep(0.01)
    return "released"


def noted(folder, seed, size):
    """Leaves a mark for each run."""
    with open(os.path.join(folder, str(seed)), "a") as file:
        file.write("x")
    return block(seed, size)


def segfault():
    import ctypes

    ctypes.string_at(0)


def leak(mib):
    import builtins

    vars(builtins).setdefault("leaked", []).append(b"\1" * (mib * MIB))
    return mib


def add_in_place(array):
    array += 1
    return int(array[-1])


def in_a_fork(function, *args):
    if (child := os.fork()) == 0:
        try:
            function(*args)
        except MemoryError:
            os._exit(1)
        os._exit(0)
    return os.waitpid(child, 0)[1]


def in_a_subprocess(mib):
    import subprocess
    import sys

    code = f"import time; x = [b'1' * 2**20 for _ in range({mib})]; time.sleep(0.2); print(len(x))"
    return int(subprocess.run([sys.executable, "-c", code], capture_output=True, check=True).stdout)


def make_after_a_subprocess(mib):
    in_a_subprocess(0)
    return make("bytes", mib)


def in_a_pool(method, mib, processes=2):
    import multiprocessing

    with multiprocessing.get_context(method).Pool(processes) as pool:
        return pool.starmap(use, [(mib, 0.2)] * processes, 1)


def in_shared_memory(mib):
    import mmap

    with mmap.mmap(-1, mib * MIB) as shared:
        for _ in range(mib):
            shared.write(b"\1" * MIB)
        time.sleep(0.05)
        return shared.tell() // MIB


def in_shared_and_private_memory(mib):
    import mmap

    with mmap.mmap(-1, mib * MIB) as shared:
        time.sleep(0.05)
        private = b"1" * (mib * MIB)
        for _ in range(mib):
            shared.write(b"\1" * MIB)
            time.sleep(0.001)
        time.sleep(0.2)
        return len(private)


def in_threads(count, mib):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(count) as pool:
        return sum(pool.map(use, [mib] * count, [0.1] * count))


def with_blas(side):
    import numpy

    matrix = numpy.ones((side, side)) + numpy.eye(side)
    return round(numpy.trace(numpy.linalg.inv(matrix) @ matrix))


def with_pandas(rows):
    import numpy
    import pandas

    frame = pandas.DataFrame({"key": numpy.arange(rows) % 1000, "value": 1})
    names = pandas.DataFrame({"key": range(1000), "name": [f"n{i % 10}" for i in range(1000)]})
    return int(frame.merge(names).groupby("name").value.sum().sum())


def noted_after(folder, path):
    result = noted(folder, 1, MIB)
    wait_for(path)
    return result


def fork_while_holding(mib):
    held = b"\1" * (mib * MIB)
    return in_a_fork(use, 1, 0.1, held)


def in_a_memory_file(mib):
    with open(memfd_create("scratch"), "wb") as file:
        for _ in range(mib):
            file.write(b"\1" * MIB)
        time.sleep(0.05)
        return file.tell() // MIB


def leak_shared_memory(mib):
    import builtins
    import mmap

    shared = mmap.mmap(-1, mib * MIB)
    vars(builtins).setdefault("leaked", []).append(shared)
    return sum(shared.write(b"\1" * MIB) for _ in range(mib)) // MIB


def leak_a_process(mib):
    import subprocess
    import sys

    code = f"import time; x = b'1' * ({mib} << 20); print({mib}, flush=True); time.sleep(30)"
    return int(subprocess.Popen([sys.executable, "-c", code], stdout=-1).stdout.readline())


def meet(folder, count, value):
    """Ends only once this many tasks hold the value at the same time."""
    checksum = digest(value)
    (folder / str(os.getpid())).touch()
    while len(os.listdir(folder)) < count:
        time.sleep(0.01)
    return checksum


def environment():
    return str(os.environ)


class Table:
    loads = 0

    def __init__(self, rows):
        self.rows = {number: str(number) for number in range(rows)}

    def __setstate__(self, state):
        vars(self).update(state)
        Table.loads += 1

    def look_up(self, number):
        assert self.rows[number] == str(number)
        return os.getpid(), Table.loads


def in_a_named_segment(mib, folder):
    from multiprocessing.shared_memory import SharedMemory

    segment = SharedMemory(create=True, size=mib * MIB)
    (folder / segment.name).touch()
    for start in range(0, mib * MIB, MIB):
        segment.buf[start : start + MIB] = b"\1" * MIB
    hoard()


def are_blocks(values):
    return sum(value == block(seed, len(value)) for seed, value in enumerate(values))
