"""Whose a plugin is: an operator's is everyone's, and a user with a token has their own."""

from __future__ import annotations

from slackwater.core.scheduler.durable.files import Files
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.plugins import LOST
from slackwater.core.state.records import Session
from slackwater.core.state.stored import StoredFile
from slackwater.protocol.clients import UploadFile
from slackwater.protocol.plugins import owner_of, plugin_file, plugin_name
from slackwater.protocol.slots import NO_SUCH_PLUGIN
from slackwater.protocol.views import PluginView

SHOWN_SECONDS = 3600.0  # for which one that has lost a teardown is listed after its withdrawal


def stored_name(files: Files, session: Session, change: UploadFile) -> str:
    """Raises ValueError if this session may not make the change. One with no content withdraws."""
    asked, present = change.name, _registered(files)
    own = f"{session.user}/{asked}" if session.by_token else asked
    if change.content or own in present:
        name = own
    elif asked in present:
        name = asked
    else:  # an operator need not name the owner
        alike = [each for each in present if each.rpartition("/")[2] == asked]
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
    return name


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
