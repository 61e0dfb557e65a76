import subprocess
import sys

PAST_THE_BOUND = """
from concurrent.futures import ThreadPoolExecutor
from slackwater.system.heap import limit_arenas

def descend(depth):
    return depth and 1 + descend(depth - 1)

limit_arenas(0)
texts = [str(number) for number in range(200_000)]
assert descend(900) == ThreadPoolExecutor(1).submit(descend, 900).result() == 900
assert sum(map(int, texts)) == sum(range(200_000))
"""


def test_past_its_arenas_a_process_still_gets_objects_frames_and_threads():
    """Python takes its stacks of frames from the same allocator, with nothing to fall back on."""
    subprocess.run([sys.executable, "-c", PAST_THE_BOUND], check=True, timeout=60)
