"""What a client may ask the scheduler, or order it to do. `Ask` names one and gives its fields."""

from __future__ import annotations

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from slackwater.protocol import recall
from slackwater.protocol.base import TASK_TICKET
from slackwater.protocol.clients import Key
from slackwater.protocol.scripts import Step

MOST_QUOTA = 10**18  # bytes


class Question(Struct, forbid_unknown_fields=True):
    pass


class Status(Question):
    pass


class Workers(Question):
    names: list[str] | None = None  # names, addresses or hosts; all by default
    awaited: int = 0  # the asker waits for this many, so an adaptive cluster should start them
    own: bool = False  # only those of the asker's environment


class Size(Question):
    """The asker's workers, machines and slots, and the least memory that one has for each slot."""


class Expect(Question):
    """The asker's tasks are about to import these, so new workers may do so now."""

    modules: list[str]


class WhoHas(Question):
    keys: list[Key]


class HasWhat(Question):
    pass


class Explain(Question):
    name: str
    partial: bool = False  # if no key is that, list some that contain it


class Report(Question):
    job: str


class History(Question):
    """The jobs that ran at some time from `since` up to `until`, running ones included."""

    user: str = ""  # in any case, as is the name
    name: Annotated[str, Meta(max_length=1_000)] = ""  # a part of it, a pattern with *, or an id
    since: float | None = None
    until: float | None = None
    state: Literal["running", "finished", "failed", "cancelled"] | None = None
    limit: Annotated[int, Meta(ge=0)] = 50
    only_user: str | None = None  # as a user's own token would see it


class Processing(Question):
    pass


class WritersEnded(Question):
    """Answered once no writer of these that is stopped, unwanted or orphaned can still commit.

    After `seconds` it is answered in any case, with a description of each that is left.
    """

    targets: list[str] = []
    seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0
    parent: Key = 0  # the task that asks
    announced: list[str] = []  # what it has logged of earlier answers. Those jobs must end first
    job: int | None = None  # that it is about to send. With no targets, it has sent what it will


class Probe(Question):
    what: Literal["stacks", "profile", "logs"]
    workers: list[str] | None = None
    group: str | None = None  # a profile of the tasks whose keys start with this name
    job: str | None = None  # a profile of this job's tasks
    keys: list[Key] | None = None  # the stacks of these tasks, and of those that they wait for
    names: list[str] = []  # and then of these too
    own: bool = False  # a profile of this client's tasks
    seconds_ago: tuple[float, float] | None = None  # a profile of that stretch of time


class Jobs(Question):
    """The ids of this client's jobs that have run lately."""

    seconds_ago: float


class Recipe(Question):
    """What a task is, or with `origin`, the task from which its failure came."""

    key: Key
    origin: bool


class Stamped(Question):
    """Is answered once the store can show a folder that does not keep these results to be old.

    The answer is "", or why the store has not taken that stamp in time.
    """

    keys: list[int]
    seconds: float | None = None  # to wait, if fewer than `longest_outage`


class Datasets(Question):
    pass


class Dataset(Question):
    name: str
    allow_older: bool = False


class Replicate(Question):
    keys: list[Key]
    n: Annotated[int, Meta(ge=1, le=1 << 31)] | None = None  # every worker by default
    workers: list[str] | None = None


class Rebalance(Question):
    keys: list[Key] | None = None
    workers: list[str] | None = None


class Retire(Question):
    workers: list[str]
    missing_ok: bool = False  # it is sent again after a reconnection, when some may be retired


class GiveUp(Question):
    """These lost workers will not be back."""

    workers: list[str]


class Unclaimed(Question):
    """The bytes that each worker keeps although the state folder does not know them."""


class DeleteUnclaimed(Question):
    pass


class CancelJob(Question):
    job: str
    spares_once: bool = False  # such tasks that are running are left to finish


class ResumeJob(Question):
    job: str | None  # None for all that the asker may resume


class Script(Question):
    step: Step


class Recall(Question):
    step: recall.Step


class Users(Question):
    pass


class TrustTokens(Question):
    """Those that a restore has suspended."""


class SetUser(Question):
    """Changes the fields that are given."""

    name: Annotated[str, Meta(min_length=1, max_length=256)]
    ticket: Annotated[int, Meta(ge=0, le=TASK_TICKET - 1)] | None = None  # of its token; 0 revokes
    weight: Annotated[float, Meta(ge=0.001, le=1_000_000)] | None = None
    state_quota: Annotated[int, Meta(ge=0, le=MOST_QUOTA)] | None = None  # 0 for the default
    kept_quota: Annotated[int, Meta(ge=0, le=MOST_QUOTA)] | None = None
    min_slots: Annotated[int, Meta(ge=0, le=10_000_000)] | None = None
    max_slots: Annotated[int, Meta(ge=0, le=10_000_000)] | None = None  # 0 for all


class UserToken(Question):
    name: str


class ChangeToken(Question):
    """Begins a change: this one works from now on, beside the former."""

    token: Annotated[str, Meta(min_length=32, max_length=256)]


class FinishChange(Question):
    force: bool = False


class KeepEnvironment(Question):
    """With no name, it only asks which are kept. With no users, that one is open to all."""

    name: Annotated[str, Meta(max_length=64)] = ""
    users: list[Annotated[str, Meta(min_length=1, max_length=256)]] | None = None


AboutAccess = UserToken | ChangeToken | FinishChange | KeepEnvironment

VERBS: dict[str, type[Question]] = {
    "status": Status,
    "workers": Workers,
    "size": Size,
    "who_has": WhoHas,
    "has_what": HasWhat,
    "explain": Explain,
    "report": Report,
    "history": History,
    "processing": Processing,
    "writers_ended": WritersEnded,
    "probe": Probe,
    "jobs": Jobs,
    "recipe": Recipe,
    "expect": Expect,
    "datasets": Datasets,
    "dataset": Dataset,
    "replicate": Replicate,
    "rebalance": Rebalance,
    "retire": Retire,
    "give_up": GiveUp,
    "unclaimed": Unclaimed,
    "delete_unclaimed": DeleteUnclaimed,
    "stamped": Stamped,
    "cancel_job": CancelJob,
    "resume_job": ResumeJob,
    "script": Script,
    "recall": Recall,
    "users": Users,
    "set_user": SetUser,
    "trust_tokens": TrustTokens,
    "user_token": UserToken,
    "change_token": ChangeToken,
    "finish_change": FinishChange,
    "keep_environment": KeepEnvironment,
}


def parse(verb: str, arguments: dict[str, Any]) -> Question:
    """Raises ValueError, naming the mistake."""
    if verb not in VERBS:
        raise ValueError(f"{verb!r} is not a question that the scheduler knows")
    try:
        return msgspec.convert(arguments, VERBS[verb])
    except msgspec.ValidationError as error:
        raise ValueError(f"wrong arguments for {verb!r}: {error}") from None
