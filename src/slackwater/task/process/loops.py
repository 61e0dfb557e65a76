"""Runs set-up's coroutines. asyncio is imported late, as few processes need it."""

from __future__ import annotations

import os
import threading
from typing import Any


class Loop:
    """One plugin's event loop, which lasts until its teardown if its set-up left anything on it."""

    def __init__(self) -> None:
        self._runner: Any = None
        self._pid = os.getpid()  # a fork that takes this process's place can't use the loop
        self._thread: threading.Thread | None = None

    def set_up(self, result: Any) -> None:
        if not _is_coroutine(result):
            return
        import asyncio

        self._runner = asyncio.Runner(loop_factory=asyncio.SelectorEventLoop)
        loop = self._runner.get_loop()
        try:
            loop.run_until_complete(result)
        except BaseException:
            self.close()
            raise
        if asyncio.all_tasks(loop):
            self._thread = threading.Thread(target=loop.run_forever, daemon=True)
            self._thread.start()
        elif not loop._transports:
            self.close()

    def tear_down(self, result: Any) -> None:
        if self._runner and self._pid == os.getpid() and _is_coroutine(result):
            self._pause()
            self._runner.get_loop().run_until_complete(result)
        else:
            awaited(result)

    def close(self) -> None:
        if self._runner and self._pid == os.getpid():
            self._pause()
            self._runner.close()
            self._runner = None

    def _pause(self) -> None:
        if self._thread:
            loop = self._runner.get_loop()
            loop.call_soon_threadsafe(loop.stop)
            self._thread.join()
            self._thread = None


def awaited(result: Any) -> Any:
    if not _is_coroutine(result):
        return result
    import asyncio

    return asyncio.run(result)


def _is_coroutine(result: Any) -> bool:
    return hasattr(result, "cr_frame")
