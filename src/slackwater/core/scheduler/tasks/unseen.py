"""Lets a lost result differ if its user's program can't know that it had ever finished.

So `gather(map(simulate, ...))` outlives a worker. Only the client can tell, and nothing waits for
its answer: a second run that differs before then is refused, as for any held result.
"""

from __future__ import annotations

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result
from slackwater.protocol.clients import Lost, Unseen

_UNSEEN = -1


def ask(cluster: Cluster, result: Result) -> None:
    """Its last copy has just been lost."""
    session, number = result.group.session, cluster.last_run + 1
    if result.delivered or not _has_one_user(result) or result.key not in session.wanted:
        return
    result.asked = number
    latest = session.outbox[-1] if session.outbox else None
    if isinstance(latest, Lost) and latest.number == number:
        latest.keys.append(result.key)
    else:
        cluster.reply(session, Lost(number, [result.key]))


def answered(result: Result, answer: Unseen) -> None:
    """An answer is out of date once the client has been told of another end."""
    if result.asked == answer.number:
        result.asked = _UNSEEN


def is_unseen(result: Result) -> bool:
    return result.asked == _UNSEEN and _has_one_user(result)


def _has_one_user(result: Result) -> bool:
    """A further hold is a name's, or another client's."""
    return result.holds - result.awaits_save == 1
