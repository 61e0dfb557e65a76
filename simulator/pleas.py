"""Carries workers' pleas for a truce, and the answers. Whatever meets a cut is lost."""

from __future__ import annotations

from typing import TYPE_CHECKING

from slackwater.protocol.truces import Plea

if TYPE_CHECKING:
    from simulator.worker import Worker


def call(caller: Worker, address: str, plea: Plea) -> None:
    network, callee = caller.world.network, caller.world.addresses.get(address)

    def answer(callee: Worker) -> None:
        truce = callee.machine.answer(plea, callee.clock.now)
        if not network.is_cut(callee.name, caller.name):
            caller.after(network.delay(), caller.report, truce)

    if callee is not None and not (callee.blocked or network.is_cut(caller.name, callee.name)):
        callee.after(network.delay(), answer, callee)
