"""How much of the state folder's disk a user may take.

By default, a few times what it would leave free. So a user who is alone gets most of the disk,
and yet there is always room for the next one, however many there are.
"""

from __future__ import annotations

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.base.tuning import TIMES_FREE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Batch
from slackwater.core.state.users import User
from slackwater.protocol.base import Failure

RESERVED_BYTES = 8 * MIB  # for the journal's log, and for what it records of accepted work
LEAST_QUOTA = 256 * KIB  # so that small jobs go on while something else fills the disk
MOST_WHOLE_FAILURES = 256 * MIB  # of one user's, which the scheduler has in memory too
BARE_CHARS = 200  # of a failure's text, past its user's quota
LITERAL = 0  # in a shelf's place, for what a literal's own file costs its user


class Quota:
    """Knows what each stored thing costs its user, and how much the disk has free."""

    def __init__(self, cluster: Cluster) -> None:
        self.free = 1 << 62
        self.refused = 0  # bytes that the disk had no room for, until the driver is told
        self._cluster = cluster
        self._charges: dict[tuple[int, int], tuple[User, int]] = {}

    def charge(self, shelf: int, name: int, owner: str, size: int) -> None:
        self.refund(shelf, name)
        user = self._cluster.users.named(owner)
        self._charges[shelf, name] = user, size
        user.stored += size

    def refund(self, shelf: int, name: int) -> None:
        if charge := self._charges.pop((shelf, name), None):
            charge[0].stored -= charge[1]

    def may_keep(self, user: User, size: int) -> bool:
        """Small ones take up to a quarter of a user's quota, and none of a disk that is short."""
        retained, of_quota = user.retained + size, user.state_quota // 4
        fits = retained <= tuning.MOST_KEPT_BYTES and not 0 < of_quota < retained
        return fits and not self.is_short(user)

    def may_save(self, user: User, size: int) -> bool:
        """For large results, which have room of their own."""
        cluster, settings = self._cluster, self._cluster.settings
        room = min(settings.saved_per_user - user.saved, settings.saved_total - cluster.saved)
        return size <= room

    def has_slack(self, user: User, size: int) -> bool:
        """Whether the user would still have three quarters of its quota, and of the disk's room."""
        return 4 * (user.stored + size) <= min(user.state_quota or self.free, self.spare())

    def refund_kept(self, batch: Batch) -> None:
        batch.user.stored -= batch.kept + batch.failures
        batch.user.retained -= batch.kept
        batch.user.failures -= batch.failures

    def fitted(self, user: User, failure: Failure) -> Failure:
        """As much of a task's failure as its user has room for. It can't be refused."""
        if not failure.exception:
            return failure
        is_few = user.failures + failure.size <= MOST_WHOLE_FAILURES
        if is_few and self.has_slack(user, failure.size):
            return failure
        brief = failure.shortened()
        if user.stored + brief.size <= self._allowed(user, brief.size):
            return failure if brief.size == failure.size else brief
        text = f"{failure.text[:BARE_CHARS]} (no more is kept: {user.name}'s state quota is used)"
        return Failure(failure.cause, text, task=failure.task)

    def _allowed(self, user: User, size: int) -> int:
        """What the user may have in all, once `size` more is written."""
        left = self.spare() - 2 * size
        if user.state_quota:
            return user.state_quota if left > 0 else min(user.state_quota, LEAST_QUOTA)
        return max(TIMES_FREE * left, LEAST_QUOTA)

    def literals(self) -> list[int]:
        """The keys of those that have files of their own."""
        return [name for shelf, name in self._charges if shelf == LITERAL]

    def spare(self) -> int:
        """The disk's room for what no job depends on."""
        # A row is written twice, first to the journal's log.
        return self.free - RESERVED_BYTES - 2 * self._cluster.history.unwritten_bytes

    def is_short(self, user: User) -> bool:
        """Whether the disk is about to limit this user."""
        return user.stored > TIMES_FREE * (self.free - 2 * RESERVED_BYTES)

    def objection(self, user: User, size: int, uploaded: int = 0) -> str:
        """Why a user can't store `size` bytes beside those just `uploaded`, or "" if it can."""
        if error := self._cluster.history.error:
            return f"the scheduler {error}"
        allowed = self._allowed(user, size)
        if user.stored + size + uploaded <= allowed:
            return ""
        if allowed != user.state_quota:
            self.refused = max(self.refused, size + uploaded, 1)
        limit = (
            f"its quota is {allowed / MIB:,.1f} MiB"
            if allowed == user.state_quota
            else f"the {self.free / MIB:,.1f} MiB that are free on that disk are kept for others"
        )
        return (
            f"{user.name} has {user.stored / MIB:,.1f} MiB of tasks and arguments in the "
            f"scheduler's state folder and needs {(size + uploaded) / MIB:,.1f} MiB more, but "
            f"{limit}: release futures, or unpublish datasets"
        )
