"""A client's life, from connecting to closing."""

from __future__ import annotations

import contextlib
import os
import warnings
import weakref
from collections.abc import Callable, Collection, Generator
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial
from math import inf
from typing import Any, ClassVar, Self

import dask

from slackwater.client import defaults
from slackwater.client.actor_calls import ActorCalls
from slackwater.client.arguments import Timeout, refuse, seconds
from slackwater.client.asynchronous import MaybeAsynchronous, in_thread, outcome, start_thread
from slackwater.client.futures import futures_of, usable
from slackwater.client.kits import Kits, noted_options, sent_sources
from slackwater.client.recall import replay
from slackwater.client.session.link import Link
from slackwater.client.session.outgoing import UNNUMBERED, pieces
from slackwater.client.session.state import Session
from slackwater.config.limits import MOST_GRACE
from slackwater.config.settings import check_environment_name
from slackwater.config.versions import versions
from slackwater.dask_compat.result_order import keep_collections_in_order
from slackwater.net import scheduler_file as files
from slackwater.net.addresses import (
    address_from_environment,
    first_port,
    normal_addresses,
    parse_address,
)
from slackwater.net.own_schedulers import signpost_for
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.observe.access import link_with_key
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Cancel
from slackwater.protocol.environments import COMPARED, NAME, environment_of
from slackwater.system.imports import refuse_unknown_versions
from slackwater.system.portable import login_name
from slackwater.task import worker

CONNECT_SECONDS = 30.0
_CLIENT_ARGUMENTS = (
    *("connection_limit", "deserializers", "extensions"),
    *("heartbeat_interval", "security", "serializers"),
)


class VersionMismatchWarning(UserWarning):
    """Python or a library differs between this client and the cluster."""


class Connection(MaybeAsynchronous):
    depth = 0  # of its tasks; see Options.depth
    parent = 0  # likewise
    default_cluster: ClassVar[type[Any]]  # set by this package, since a cluster uses clients

    def __init__(
        self,
        address: Any = None,
        *,
        timeout: Timeout = CONNECT_SECONDS,
        set_as_default: bool = True,
        name: str | None = None,
        token: str | None = None,
        scheduler_file: str | os.PathLike[str] | None = None,
        asynchronous: bool = False,
        loop: object = None,
        environment: str | None = None,
        ignore_versions: Collection[str] = (),
        grace: Timeout = None,
        direct_to_workers: bool | None = None,
        **kwargs: Any,
    ) -> None:
        """Connects to an address or a cluster, waiting up to `timeout` for its scheduler.

        With neither, it uses SLACKWATER_ADDRESS or Dask's `scheduler-address`, or else starts a
        LocalCluster with `kwargs`.
        Slots and memory are shared out by `name`, which is the login name by default.
        A user's own token sets the name. An `asynchronous` client serves any `loop`.
        Tasks run on workers that were given the name `environment`, and whose Python and libraries
        match this process's, but for those in `ignore_versions`.
        If this client vanishes, its work is kept for `grace`, in place of the scheduler's setting.
        Results come `direct_to_workers` or through the scheduler: by default, whichever works.
        """
        refuse_unknown_versions()
        refuse("Client", kwargs, _CLIENT_ARGUMENTS)
        self._choices = _grace(grace), direct_to_workers
        limit = seconds(timeout)
        self.timeout = inf if limit is None else limit
        self._file = ""
        if address is None and scheduler_file is not None:
            self._file = os.path.abspath(os.path.expanduser(scheduler_file))
            address, _ = files.read(self._file, self.timeout)
        if address is None:
            address = address_from_environment() or dask.config.get("scheduler-address", "") or None
        signpost = signpost_for(address) if isinstance(address, str) else ""
        self._file = self._file or signpost
        # An outage must not raise in a task, whose lease says how long one may last.
        self._patience = inf if signpost and timeout is CONNECT_SECONDS else self.timeout
        if address is not None and kwargs:
            raise TypeError(
                f"Client does not support the argument {next(iter(kwargs))!r} "
                f"when it connects to an existing cluster ({address})"
            )
        self.name = login_name() if name is None else str(name)
        if address is None and environment is not None:
            kwargs["environment"] = environment
        self._ignored = [ignore_versions] if isinstance(ignore_versions, str) else ignore_versions
        self._environment = _own_environment(environment, address, self._ignored)
        self.cluster: Any = None
        self._uploaded: dict[str, str] = {}  # a token of each file's contents, by its name
        self.kits = Kits(inherits=isinstance(address, str))
        self.actor_calls = ActorCalls()
        self._callbacks = ThreadPoolExecutor(1, "slackwater-callbacks")
        self._for_coroutines = bool(asynchronous)
        connect = partial(self._connect, address, token, set_as_default, kwargs)
        if asynchronous:
            self._connecting = start_thread(connect)
        else:
            connect()

    def _connect(
        self, address: Any, token: str | None, set_as_default: bool, for_cluster: dict[str, Any]
    ) -> Link:
        with contextlib.ExitStack() as cleanup:
            if address is None:
                address = cleanup.enter_context(self.default_cluster(**for_cluster))
            if not isinstance(address, str):
                if not hasattr(address, "scheduler_address"):
                    raise TypeError(f"Client takes 'tcp://HOST:PORT' or a cluster, not {address!r}")
                self.cluster, address = address, address.scheduler_address
                token = token or getattr(self.cluster, "token", None)
            self.kits.options = noted_options.get(address)
            cleanup.callback(self._callbacks.shutdown, wait=False)
            token = token.strip() if token else _of_task(address)
            self.kits.others_sources = sent_sources.setdefault((address, token), {})
            link = Link(
                address,
                token,
                self.name,
                self._patience,
                self._file,
                self._environment,
                *self._choices,
            )
            cleanup.callback(link.close)
            self.name = link.welcome.user or self.name
            differences = version_differences(link.welcome.versions[1:], self._ignored)
            for text in filter(None, [differences, *link.welcome.warnings]):
                warnings.warn(text, VersionMismatchWarning, stacklevel=3)
            self._close = weakref.finalize(self, _close_in, os.getpid(), cleanup.pop_all())
        self.link = link
        defaults.everyone.add(self)
        keep_collections_in_order()
        if set_as_default:
            defaults.add(self)
        return link

    @cached_property
    def link(self) -> Link:
        """An asynchronous client that is used before it has been awaited waits here."""
        return self._connecting.result()

    @property
    def id(self) -> str:
        return f"Client-{self.link.session.number}"

    @property
    def session(self) -> Session:
        """Take it once for each operation: it is replaced if the scheduler loses its state."""
        if os.getpid() != self.link.pid:
            raise RuntimeError("a client can't be used after a fork; make a new one in the child")
        refuse_unknown_versions()
        session = self.link.session
        session.check()
        return session

    @property
    def status(self) -> str:
        if self.link.session.error is not None:
            return "closed"
        return "running" if self.link.connected else "connecting"

    @property
    def address(self) -> str:
        return f"tcp://{self.link.address}"

    def is_at(self, address: str) -> bool:
        is_tcp = address.startswith("tcp://") or "://" not in address
        return is_tcp and normal_addresses(address) in (self.link.address, self.link.leader)

    @property
    def dashboard_link(self) -> str:
        host, _ = parse_address(self.link.leader)
        welcome = self.link.welcome
        return link_with_key(host, welcome.dashboard_port, welcome.dashboard_key)

    def write_scheduler_file(self, scheduler_file: str | os.PathLike[str]) -> None:
        """For `Client(scheduler_file=...)`. It has this client's token, so only you can read it."""
        files.write(scheduler_file, self.address, self.link.token)

    def ask(self, verb: str, /, **arguments: Any) -> Any:
        """Puts a question or an operator's order to the scheduler, after all earlier work."""
        answer = self.session.ask(verb, arguments)
        if verb == "size" and replay.current:
            return replay.current.size(self.session, answer)
        return answer

    def cancel(
        self, futures: Any, *, reason: str | None = None, msg: str | None = None, **unsupported: Any
    ) -> None:
        """Stops these futures' tasks, even while they run, and the tasks that wait for them."""
        unsupported.pop("force", None)  # Dask's way to ask for what a cancel always does here
        refuse("cancel", unsupported)
        session = self.session
        found = futures_of(futures)
        for alias in (each for each in found if each.is_alias):
            alias.release()
        leases = [usable(f, session) for f in found if not f.cancelled()]
        text = ": ".join(filter(None, ["the task was cancelled", reason, msg]))
        for piece in pieces([lease.hold.id for lease in leases]):
            session.holds.revive(piece)  # so that a failed one is cancelled too
            session.holds.end(piece, Failure(Cause.CANCELLED, text))
            session.commit(Cancel(UNNUMBERED, piece))

    def call_back(
        self, function: Callable[..., object], *args: Any, on: ThreadPoolExecutor | None = None
    ) -> None:
        """Runs users' callbacks in order, where they can wait without stalling the link."""
        try:
            (on or self._callbacks).submit(function, *args)
        except RuntimeError:  # the client or the interpreter has shut down
            if self.link.session.error is not None:
                function(*args)

    def close(self, timeout: Timeout = None) -> None:
        """Releases this client's work and stops a cluster that it started, within seconds.

        First it waits, for up to `timeout`, until the scheduler has all of its calls of actors.
        """
        if self._for_coroutines and self._connecting.exception():
            return
        defaults.remove(self)
        with contextlib.ExitStack() as later:
            later.callback(self._close)
            later.callback(self._before_closing)
            self.actor_calls.close(seconds(timeout))

    def _before_closing(self) -> None:
        """Raises what the user must hear before they go."""

    def shutdown(self) -> None:
        """Closes this client and the cluster object that it was given or made."""
        if self.cluster is None:
            raise NotImplementedError(
                "Slackwater's shutdown does not stop a cluster that is known only by its "
                "address, as others may be using it; use close, or retire_workers"
            )
        self.close()
        self.cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        Connection.close(self)

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        if self._for_coroutines:
            await outcome(self._connecting)
        return self

    async def __aexit__(self, *_: object) -> None:
        await in_thread(self.close)

    def __repr__(self) -> str:
        return f"<Client: {self.address!r} {self.status}>"

    def __reduce__(self) -> Any:
        raise TypeError("a Client can't be pickled or sent to a task")

    def __deepcopy__(self, memo: dict[int, Any]) -> Self:
        return self  # Dask's settings, which refer to the default client, are often copied


def _own_environment(name: str | None, cluster: object, ignored: Collection[str]) -> str:
    if name is None and hasattr(cluster, "worker_settings"):
        name = cluster.worker_settings.environment
    if name is None:
        name = os.environ.get("SLACKWATER_ENVIRONMENT", "")
    check_environment_name(name)
    if unknown := set(ignored).difference(COMPARED):
        raise ValueError(f"ignore_versions takes {', '.join(COMPARED)}, not {min(unknown)!r}")
    return environment_of(versions() | {NAME: name}, ignored)


def version_differences(workers: Collection[dict[str, str]], ignored: Collection[str] = ()) -> str:
    """Describes them all, even those that are too small to keep a job from running."""
    lines: dict[str, None] = {}
    for package, ours in versions().items():
        for found in () if package in ignored else workers:
            if (theirs := found.get(package, ours)) != ours:
                lines[f"{package} is {ours} here and {theirs} on workers"] = None
    return f"versions differ, which can break pickling: {'; '.join(lines)}" if lines else ""


def _of_task(address: str) -> str | None:
    """In a task, its user's token, where the search for one would find the cluster's own."""
    if worker.task is None or os.environ.get(TOKEN_VARIABLE):
        return None
    access = worker.task.ask_for_access()
    is_own = first_port(normal_addresses(address)) == first_port(normal_addresses(access.scheduler))
    return access.token if is_own else None


def _grace(given: Timeout) -> float:
    try:
        grace = 0.0 if given is None else seconds(given)
    except ValueError:
        grace = None
    if grace is None or not 0 <= grace <= MOST_GRACE:
        raise ValueError(f"grace must be seconds or text like '8h', up to 7 days, not {given!r}")
    return grace


def _close_in(pid: int, cleanup: contextlib.ExitStack) -> None:
    if os.getpid() == pid:  # a forked child's exit must not end its parent's session
        cleanup.close()
