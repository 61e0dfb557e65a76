"""Whose a plugin is: an operator's is everyone's, and a user with a token has their own."""

from __future__ import annotations

from slackwater.core.scheduler.durable.files import Files
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.plugins import LOST
from slackwater.core.state.records import Session
from slackwater.core.state.stored import StoredFile
from slackwater.core.state.users import number_of
from slackwater.protocol.clients import UploadFile
from slackwater.protocol.environments import difference, differing, is_upgrade
from slackwater.protocol.plugins import (
    for_any_environment,
    for_environment,
    owner_of,
    plugin_file,
    plugin_name,
)
from slackwater.protocol.slots import NO_SUCH_PLUGIN
from slackwater.protocol.views import PluginView

SHOWN_SECONDS = 3600.0  # for which one that has lost a teardown is listed after its withdrawal


def stored_name(files: Files, session: Session, change: UploadFile) -> str:
    """Raises ValueError if this session may not make the change. One with no content withdraws."""
    asked, present = change.name, _registered(files)
    own = f"{session.user}/{asked}" if session.by_token else asked
    own = _within(files, session, own)
    if change.content or own in present:
        name = own
    elif (common := _within(files, session, asked)) in present:
        name = common
    else:  # an operator need not name the owner
        alike = [each for each in present if plugin_name(each) == plugin_name(asked)]
        alike = [each for each in alike if owner_of(asked) in ("", owner_of(each))]
        if len(alike) > len(set(map(owner_of, alike))):
            raise ValueError(
                f"several environments have a plugin {plugin_name(asked)!r}: "
                "unregister it from a client in the one that you mean"
            )
        if len(alike) > 1:
            owners = ", ".join(sorted(map(owner_of, alike)))
            raise ValueError(f"{owners} each have a plugin {plugin_name(asked)!r}: name its owner")
        name = alike[0] if alike else asked
    if not change.content and name not in present:
        raise ValueError(NO_SUCH_PLUGIN)
    if change.content and owner_of(asked):
        raise ValueError(f"{asked!r} is not a file's name")
    if name in present and not session.operator:
        user, is_personal = present[name].user, bool(owner_of(name))
        if is_personal != session.by_token or user not in ("", session.user):
            whose = user if is_personal else "an operator"
            raise ValueError(
                f"the plugin {plugin_name(name)!r} is {whose}'s, and you are {session.user}"
            )
    file = present.get(name)
    is_others = file and differing(file.environment, session.environment)
    is_inherited = file and is_others and files.reaches(file, session)
    if file and is_inherited and (change.content or files.has_own_workers(file)):
        # The environment that it comes from keeps it.
        return for_environment(for_any_environment(name), number_of(session.environment))
    return name


def _within(files: Files, session: Session, name: str) -> str:
    """Each environment may have a plugin of the same name."""
    present = _registered(files)
    namesakes = [each for each in present if for_any_environment(each) == name]
    for each in namesakes:
        if files.reaches(present[each], session):
            return each
    return for_environment(name, number_of(session.environment)) if namesakes else name


def left_behind(files: Files, session: Session, cluster: Cluster) -> list[str]:
    """Warns of plugins that would reach its tasks, had later workers not replaced theirs."""
    found, registered = [], _registered(files)
    for name, file in registered.items():
        old, new = file.environment, session.environment
        if owner_of(name) not in ("", session.user) or files.reaches(file, session):
            continue
        is_replaced = _within(files, session, for_any_environment(name)) in registered
        if is_upgrade(old, new) and not is_replaced:
            present = {worker.environment for worker in cluster.workers.values()}
            if new in present and all(differing(old, each) for each in present):
                found.append(
                    f"the plugin {plugin_name(name)!r} reaches no worker, as it was registered "
                    f"with {difference(new, old)}. Register it again if your tasks need it"
                )
    return found


def ending_set_up(files: Files, user: str) -> list[StoredFile]:
    """The uploads that withdraw a user's plugins, and have workers forget that user's calls."""
    names = [name for name in _registered(files) if owner_of(name) == user]
    return [StoredFile(0, name, b"", 0, user) for name in (*names, plugin_file("", user))]


def views(files: Files, cluster: Cluster) -> list[PluginView]:
    found = []
    present = None if cluster.recovering else {each.process for each in cluster.workers.values()}
    for name, version in files.plugins().items():
        record = cluster.plugins[name]
        gone, lost = record.withdrawn_at, list(record.lost(present))
        is_shown = gone is None or (lost and cluster.now < gone + SHOWN_SECONDS)
        if is_shown and plugin_name(name):
            states = record.states.values()
            view = PluginView(
                plugin_name(name),
                owner_of(name) or files.versions[version].user,
                not owner_of(name),
                ("process" if any(e.is_repeated for e in states) else "worker") * bool(states),
                max((each.size for each in states), default=0),
                {each.worker: each.loss or LOST for each in lost},
                any(each.has_rows for each in record.stakes.values()),
                gone is None,
            )
            found.append(view)
    return found


def _registered(files: Files) -> dict[str, StoredFile]:
    newest = {name: files.versions[version] for name, version in files.plugins().items()}
    return {name: file for name, file in newest.items() if file.content}
