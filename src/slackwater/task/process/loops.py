"""Runs set-up's and actors' coroutines. asyncio is imported late, as few processes need it."""

from __future__ import annotations

import contextlib
import os
import threading
from typing import Any


class Loop:
    """An actor's event loop, or a plugin's, which lasts only if its set-up left anything on it."""

    def __init__(self) -> None:
        self._runner: Any = None
        self._paused: Any = None  # a future, which ends the thread
        self._pid = os.getpid()  # a fork that takes this process's place can't use the loop
        self._thread: threading.Thread | None = None

    def set_up(self, result: Any) -> None:
        if not _is_coroutine(result):
            return
        import asyncio

        loop = self._loop()
        try:
            loop.run_until_complete(result)
        except BaseException:
            self.close()
            raise
        if asyncio.all_tasks(loop):
            self._resume()
        elif not loop._transports:
            self.close()

    def run(self, result: Any) -> Any:
        """Awaits it in this thread, as for a plain call. What it leaves goes on in another."""
        if not _is_coroutine(result):
            return result
        self._loop()
        self._pause()
        try:
            return self._runner.run(result)
        finally:
            self._resume()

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

    def _loop(self) -> Any:
        import asyncio

        self._runner = self._runner or asyncio.Runner(loop_factory=asyncio.SelectorEventLoop)
        return self._runner.get_loop()

    def _resume(self) -> None:
        loop = self._loop()
        self._paused = paused = loop.create_future()

        def go_on() -> None:
            while not paused.done():  # a task that exits, or stops the loop, ends only itself
                with contextlib.suppress(SystemExit, KeyboardInterrupt):
                    loop.run_forever()

        self._thread = threading.Thread(target=go_on, daemon=True)
        self._thread.start()

    def _pause(self) -> None:
        if self._thread:
            loop = self._loop()
            loop.call_soon_threadsafe(lambda: (self._paused.set_result(None), loop.stop()))
            self._thread.join()
            self._thread = None


def awaited(result: Any) -> Any:
    if not _is_coroutine(result):
        return result
    import asyncio

    return asyncio.run(result)


def _is_coroutine(result: Any) -> bool:
    return hasattr(result, "cr_frame")
