"""Times an actor's calls and a plain task's round trip, here and on dask.distributed."""

import argparse
import importlib
import statistics
import time


class Counter:
    count = 0

    def add(self) -> int:
        self.count += 1
        return self.count


def median_ms(call, times: int) -> float:
    seconds = []
    for _ in range(times):
        began = time.perf_counter()
        call()
        seconds.append(time.perf_counter() - began)
    return 1000 * statistics.median(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "system", nargs="?", default="slackwater", choices=["slackwater", "distributed"]
    )
    parser.add_argument("--calls", type=int, default=500)
    options = parser.parse_args()
    calls, system = options.calls, importlib.import_module(options.system)
    with system.Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB") as client:
        counter = client.submit(Counter, actor=True).result()
        alone = median_ms(lambda: counter.add().result(), calls)
        together = median_ms(lambda: [e.result() for e in [counter.add() for _ in range(calls)]], 1)
        task = median_ms(lambda: client.submit(abs, 1, pure=False).result(), calls)
        assert counter.count == 2 * calls
    print(f"{alone:.2f} ms a call, {together / calls:.2f} sent together, {task:.2f} for a task")


if __name__ == "__main__":
    main()
