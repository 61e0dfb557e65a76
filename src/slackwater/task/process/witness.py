"""Lets a user see what their task is doing: its stacks, a profile, and its log records."""

from __future__ import annotations

import _thread
import faulthandler
import fcntl
import logging
import os
import signal
import sys
import traceback
from collections import defaultdict
from time import monotonic, sleep  # by name, in case a task patches the module
from types import FrameType

import msgspec

from slackwater import program
from slackwater.config.limits import KIB
from slackwater.protocol import observing
from slackwater.protocol.base import Output, sendable
from slackwater.system.linux import memfd_create
from slackwater.task.link import Link
from slackwater.task.process.own_threads import start_ahead
from slackwater.task.process.stacks import current_frames

# A short job needs frequent samples, and a long one has plenty without them.
FIRST_INTERVAL, LAST_INTERVAL, SLOWING = 0.01, 0.25, 1.02
SEND_SECONDS = 1.0  # between a long task's messages
EAGER_INTERVAL = 0.02  # until then every sample is sent at once, for whoever is watching
IDLE_SECONDS = 2.0  # without a task, after which the sampler sleeps until the next
DEEPEST = 60  # frames; the middle of a deeper stack is left out
MOST_LOGGED = 256 * KIB  # by one task
LONGEST_TRACEBACK = 6_000  # characters
_IMPORT = "import\t<importlib>\t0"
_PLAIN = (str, int, float, bool, type(None))


class Witness:
    """Its thread starts with the first task that is watched, which set-up is not."""

    def __init__(self, link: Link) -> None:
        self.importing = 0.0  # seconds for which tasks were seen in imports; its owner resets it
        self._link = link
        self._pid = 0
        self._stacks = -1
        self._base: FrameType | None = None  # set while a watched task runs
        self._began = 0.0
        self._asleep = True
        self._seconds: dict[str, float] = defaultdict(float)
        self._forwarders: list[_Forwarder] = []
        self._worker_log = _Forwarder(link, observing.WORKER_LOGGER, logging.INFO, "worker-log")

    def begin_task(self, logs: dict[str, int] | None, watch: bool) -> None:
        """Frames from its caller's outwards are left out of samples."""
        self._worker_log.sent = 0
        if logs:
            self._forwarders = [_Forwarder(self._link, *each, "log") for each in logs.items()]
        if not watch:
            return
        if self._pid != os.getpid():
            self._start()
        with self._looking:
            self._base, self._began = sys._getframe(1), monotonic()
            if self._asleep:
                self._asleep = False
                self._alarm.release()

    def end_task(self) -> None:
        if self._base is not None:
            with self._looking:
                self._base = None
                self._send()
        while self._forwarders:
            self._forwarders.pop().detach()

    def _start(self) -> None:
        """A signal's handler in C answers even while a task keeps the interpreter's lock."""
        inherited, self._pid = self._stacks, os.getpid()
        self._stacks = memfd_create(observing.STACKS_FILE)
        fcntl.fcntl(self._stacks, fcntl.F_SETFL, os.O_APPEND)
        faulthandler.register(observing.STACKS_SIGNAL, self._stacks, all_threads=True)
        if inherited >= 0:
            os.close(inherited)
        self._thread = _thread.get_ident()
        self._looking = _thread.allocate_lock()  # a frame in hand keeps a task's inputs alive
        self._alarm = _thread.allocate_lock()
        self._alarm.acquire()
        self._asleep = True
        start_ahead(self._run)

    def _run(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # they are the task's
        while self._alarm.acquire():
            self._sample_until_idle()

    def _sample_until_idle(self) -> None:
        interval = FIRST_INTERVAL
        looked = sent = monotonic()
        while True:
            sleep(interval)
            with self._looking:
                now = monotonic()
                if self._base is not None:
                    self._seconds[stack := self._stack()] += now - looked
                    if _IMPORT in stack:
                        self.importing += now - max(looked, self._began)
                    if os.fstat(self._stacks).st_size == len(observing.STACK_WANTED):
                        os.write(self._stacks, stack.encode())
                    interval = min(interval * SLOWING, LAST_INTERVAL)
                    if now - max(sent, self._began) > SEND_SECONDS or interval < EAGER_INTERVAL:
                        sent = now
                        self._send()
                elif now - self._began > IDLE_SECONDS:
                    self._asleep = True
                    return
            looked = now

    def _stack(self) -> str:
        with current_frames() as frames:
            lines, frame = [], frames.get(self._thread)
            while frame is not None and frame is not self._base:
                code = frame.f_code
                if code.co_name == "_find_and_load":  # the insides of an import are long and dull
                    lines = [_IMPORT]
                else:
                    lines.append(f"{code.co_name}\t{code.co_filename}\t{frame.f_lineno or 0}")
                frame = frame.f_back
        del lines[DEEPEST // 2 : -DEEPEST // 2]
        return sendable("\n".join(reversed(lines)))

    def _send(self) -> None:
        if self._seconds:
            link, step = self._link, program.laps.current
            link.send(observing.Sampled(self._seconds, *step, link.task or 0, link.group))
            self._seconds.clear()


class _Forwarder(logging.Handler):
    """Sends one logger's records to the worker, until it is detached."""

    def __init__(self, link: Link, name: str, level: int, stream: str) -> None:
        super().__init__(level)
        self.sent = 0
        self._link = link
        self._stream = stream
        self._logger = logger = logging.getLogger(name)
        self._former_level = logger.level
        logger.addHandler(self)
        if logging.NOTSET < level < logger.getEffectiveLevel():
            logger.setLevel(level)

    def detach(self) -> None:
        self._logger.removeHandler(self)
        if self.level and self._logger.level == self.level:
            self._logger.setLevel(self._former_level)

    def emit(self, record: logging.LogRecord) -> None:
        if self.sent > MOST_LOGGED or self._stream in getattr(record, "_sent_as", ()):
            return
        record._sent_as = (*getattr(record, "_sent_as", ()), self._stream)
        try:
            self.format(record)  # which fills in `message` and `exc_text`
        except Exception:
            return self.handleError(record)
        fields = {name: each for name, each in vars(record).items() if type(each) in _PLAIN}
        fields |= {"msg": fields.pop("message"), "args": None}
        plain = {n: sendable(each) if type(each) is str else each for n, each in fields.items()}
        text = msgspec.json.encode(plain).decode()
        self.sent += len(text)
        with self._link.lock:
            if (task := self._link.task) is None:
                return
            if self.sent <= MOST_LOGGED:
                self._link.send(Output(task, self._stream, text))
            elif self._stream == "log":
                notice = f"[log records past {MOST_LOGGED // KIB} KiB are not shown]\n"
                self._link.send(Output(task, "stderr", notice))


def traceback_text(error: BaseException) -> str:
    """For people who can't open the exception itself."""
    try:
        text = sendable("".join(traceback.format_exception(error)))
    except Exception:
        return ""
    half = LONGEST_TRACEBACK // 2
    return text if len(text) <= LONGEST_TRACEBACK else f"{text[:half]}\n...\n{text[-half:]}"
