"""Loads the policies that the settings name, and interrupts one that overruns."""

from __future__ import annotations

import pkgutil
import signal
from collections.abc import Callable
from types import FrameType

from slackwater.core.replicas.interface import Policy
from slackwater.core.replicas.policies import BUILT_IN
from slackwater.runtime import StartError

CPU_SECONDS = 0.04  # for one call
WALL_SECONDS = 0.5  # longer, because a busy machine is not the policy's fault


class Overrun(BaseException):
    """Not an Exception, so that a policy's own handlers let it through."""


def load_policies(names: str) -> list[Policy]:
    policies: list[Policy] = []
    for name in filter(None, map(str.strip, names.split(","))):
        if name.lower() == "default":
            policies += [policy() for policy in BUILT_IN.values()]
        elif name.lower() in BUILT_IN:
            policies.append(BUILT_IN[name.lower()]())
        elif name.lower() not in ("none", "off"):
            policies.append(_load(name))
    return policies


def _load(name: str) -> Policy:
    try:
        policy = pkgutil.resolve_name(name)()
    except Exception as error:
        known = ", ".join(["default", "none", *BUILT_IN])
        raise StartError(f"the policy {name!r} is not {known} or a module:Class: {error}") from None
    if not isinstance(policy, Policy):
        raise StartError(f"the policy {name!r} is not a subclass of slackwater.policy.Policy")
    return policy


class TimeLimit:
    def __init__(self) -> None:
        self._armed = False
        signal.signal(signal.SIGALRM, self._interrupt)
        signal.signal(signal.SIGPROF, self._interrupt)

    def __call__(self, work: Callable[[], None]) -> None:
        try:
            self._armed = True
            signal.setitimer(signal.ITIMER_REAL, WALL_SECONDS, CPU_SECONDS)
            signal.setitimer(signal.ITIMER_PROF, CPU_SECONDS)
            work()
        finally:
            self._armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.setitimer(signal.ITIMER_PROF, 0)

    def _interrupt(self, _: int, frame: FrameType | None) -> None:
        # Never inside the arming and disarming itself, which must run to its end.
        if self._armed and frame is not None and frame.f_code is not TimeLimit.__call__.__code__:
            raise Overrun("it ran past its time budget")
