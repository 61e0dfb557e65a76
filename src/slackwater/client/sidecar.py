"""Calls functions on the scheduler's machine."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from typing import Any, TypeVar

from slackwater.client.connection import Connection
from slackwater.client.errors import LimitExceeded
from slackwater.client.provenance import check_scheduler_can_load
from slackwater.config.limits import MAX_SIDECAR_BYTES
from slackwater.protocol.sidecars import Sharing
from slackwater.serialization import classes, unpack_exception
from slackwater.system import writes

T = TypeVar("T")


class RunningOnScheduler(Connection):
    def run_on_scheduler(self, function: Callable[..., T], *args: Any, **kwargs: Any) -> T:
        """Calls a function beside the scheduler, in a process that serves only this client.

        That process, and any thread left in it, lasts until the client or the scheduler stops.
        """
        if "dask_scheduler" in _parameters(function):
            raise TypeError(
                "Slackwater's run_on_scheduler has no dask_scheduler to pass, since functions run "
                "in a process of their own; use scheduler_info, who_has or has_what"
            )
        return self._run_in_sidecar(Sharing.OWN, function, args, kwargs)

    def run_in_shared_sidecar(
        self, function: Callable[..., T], *args: Any, in_memory: bool = False
    ) -> T:
        """For state that tasks share. All clients' calls take turns, so each must be brief.

        State that is `in_memory` can't write files, and outlasts the coming of the first user.
        """
        shared = Sharing.IN_MEMORY if in_memory else Sharing.SHARED
        return self._run_in_sidecar(shared, function, args, {})

    def _run_in_sidecar(
        self, shared: Sharing, function: Callable[..., T], args: Any, kwargs: dict[str, Any]
    ) -> T:
        call = classes.dumps((function, args, kwargs))
        if len(call) > MAX_SIDECAR_BYTES:
            raise LimitExceeded(f"this call takes {len(call):,} bytes, past {MAX_SIDECAR_BYTES:,}")
        check_scheduler_can_load(call, self)
        self.session.check()
        writes.changes_shared_state()
        result, raised = classes.loads(self.link.run(self.link.call_sidecar(call, shared), None))
        if raised:
            raise unpack_exception(*raised)
        return result  # type: ignore[no-any-return]


def _parameters(function: Callable[..., object]) -> list[str]:
    try:
        return list(inspect.signature(function).parameters)
    except ValueError:  # some built-in functions have none to show
        return []
