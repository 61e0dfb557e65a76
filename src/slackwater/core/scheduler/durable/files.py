"""The versions of uploaded files, each kept for as long as a task could import it."""

from __future__ import annotations

from collections import Counter

from msgspec import DecodeError

from slackwater.config.limits import MAX_PAYLOAD_BYTES
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Job, Session, Worker
from slackwater.core.state.stored import StoredFile
from slackwater.core.state.users import number_of
from slackwater.protocol.base import session_of
from slackwater.protocol.clients import Submit
from slackwater.protocol.environments import NAME, differing, parts
from slackwater.protocol.kits import KIT_FILE, Kit, read_kit
from slackwater.protocol.plugins import PLUGIN_SUFFIX, for_any_environment
from slackwater.protocol.tasks import File, ForgetFile

# The newest version that some tasks may see, and their session and user.
_View = tuple[int, int, str]


class Files:
    """Of each name, a task sees the newest version that was there when it was submitted: its own
    session's if there is one, or else its user's, or else anyone's. A kit is a version that only
    its own batches name."""

    def __init__(self, cluster: Cluster) -> None:
        self.versions: dict[int, StoredFile] = {}
        self.newest = 0
        self.kits: dict[int, Kit] = {}
        self._newest_for_all = 0
        self._kit_versions: dict[tuple[str, bytes], int] = {}  # the latest, by user and content
        self._cluster = cluster
        self._kept: dict[str, list[str]] = {}  # see StoredKeys
        self._batches: dict[int, _View] = {}
        self._views: Counter[_View] = Counter()
        self._arriving: dict[Job, _View] = {}  # jobs with further batches to come

    def apply(self, version: int, file: StoredFile | None) -> None:
        if file is None:
            old = self.versions.pop(version, None)
            self.kits.pop(version, None)
            if old and self._kit_versions.get((old.user, old.content)) == version:
                del self._kit_versions[old.user, old.content]
        else:
            self.versions[version] = file
            self.newest = max(self.newest, version)
            if file.name == KIT_FILE:
                self.kits[version] = read_kit(file.content)
                self._kit_versions[file.user, file.content] = version
            else:
                self._newest_for_all = max(self._newest_for_all, version)
            if file.name.endswith(PLUGIN_SUFFIX):
                cluster = self._cluster
                cluster.plugins.uploaded(file.name, version, not file.content, cluster.now)
        namesakes = self._namesakes(file) if file and file.name.endswith(PLUGIN_SUFFIX) else {}
        for worker in self._cluster.workers.values():
            for each in namesakes:  # which it may hide
                self._cluster.tell(worker, self.message(each, worker))
            message = self.message(version, worker, is_new=True) if file else ForgetFile(version)
            self._cluster.tell(worker, message)

    def message(self, version: int, worker: Worker, is_new: bool = False) -> File | ForgetFile:
        """To a worker of another environment, a plugin is one that has been withdrawn."""
        file, name = self.versions[version], parts(worker.environment).get(NAME)
        is_barred = name in file.kept_out and name in self.closed_to(file.user)
        if is_barred and not file.name.endswith(PLUGIN_SUFFIX):
            return ForgetFile(version)
        content = file.content if self._reaches(file, worker.environment) and not is_barred else b""
        user = number_of(file.user)
        return File(file.name, content, version, file.session, user, is_new, file.user)

    def closed_to(self, user: str) -> list[str]:
        """The environments that are kept for others."""
        return [name for name, users in self._kept.items() if user not in users]

    def keep(self, kept: dict[str, list[str]]) -> None:
        before, self._kept = self._kept, kept
        for worker in self._cluster.workers.values() if kept != before else ():
            for version, file in sorted(self.versions.items()):
                if parts(worker.environment).get(NAME) in file.kept_out:
                    self._cluster.tell(worker, self.message(version, worker))

    def reaches(self, file: StoredFile, session: Session) -> bool:
        return self._reaches(file, session.environment)

    def has_own_workers(self, file: StoredFile) -> bool:
        present = {each.environment for each in self._cluster.workers.values()}
        return not all(differing(file.environment, each) for each in present)

    def _reaches(self, file: StoredFile, environment: str) -> bool:
        """An upgraded environment inherits a plugin until it registers or withdraws that name."""
        for each in self._cluster.upgrades.line_of(environment):
            if not differing(file.environment, each):
                return True
            own = (it.environment for it in self._namesakes(file).values())
            if any(it and not differing(it, each) for it in own):
                break
        return False

    def _namesakes(self, file: StoredFile) -> dict[int, StoredFile]:
        """The other environments' plugins of its name, by version."""
        others = {at: name for name, at in self.plugins().items() if name != file.name}
        name = for_any_environment(file.name)
        return {at: self.versions[at] for at in others if for_any_environment(others[at]) == name}

    def plugins(self) -> dict[str, int]:
        """The newest version of each."""
        names = ((self.versions[version].name, version) for version in sorted(self.versions))
        return {name: version for name, version in names if name.endswith(PLUGIN_SUFFIX)}

    def version_for(self, job: Job | None, user: str, kit: bytes) -> int | None:
        """None if the kit must be stored first. All the batches of one graph see the same files,
        though a later one's kit may have more of its client's modules."""
        if job in self._arriving:
            version = self._arriving[job][0]
            former = self.versions[version].content if version in self.kits else b""
            if not kit or kit == former or version < self._newest_for_all:
                return version
        if not kit:
            return self._newest_for_all
        version = self._kit_versions.get((user, kit), 0)
        return version if version > self._newest_for_all else None

    def fault_of(self, kit: bytes) -> str:
        if len(kit) > MAX_PAYLOAD_BYTES:
            return "the job has too many variables and packages"
        try:
            packages = read_kit(kit).packages
        except (DecodeError, ValueError) as error:
            return f"the job's variables and packages can't be read: {error}"
        for package in packages:
            for key, _, checksum in package.pieces:
                piece = self._cluster.result(key)
                if not (piece and piece.literal and piece.ready and piece.checksum == checksum):
                    return f"this cluster does not have the package {package.name}: ship it again"
        return ""

    def batch_added(self, key: int, submit: Submit, job: Job) -> None:
        view = self._batches[key] = submit.files, job.session.number, submit.user
        self._views[view] += 1
        if job.number and job.received < job.declared:
            self._arriving[job] = view
        else:
            self._arriving.pop(job, None)

    def batch_gone(self, key: int) -> None:
        if (view := self._batches.pop(key, None)) is not None:
            self._views[view] -= 1
            if not self._views[view]:
                del self._views[view]

    def unused(self) -> list[int]:
        sessions = self._cluster.sessions
        for job in [job for job in self._arriving if job.session.number not in sessions]:
            del self._arriving[job]
        by_name: dict[str, list[int]] = {}
        for version in sorted(self.versions.keys() - self.kits.keys(), reverse=True):
            by_name.setdefault(self.versions[version].name, []).append(version)
        return self._unused_kits() + [
            version
            for versions in by_name.values()
            if len(versions) > 1
            for version in sorted(set(versions) - self._visible(versions))
        ]

    def _unused_kits(self) -> list[int]:
        """One stays for each package that its client holds, so that workers keep that too."""
        held = {}
        for version, kit in sorted(self.kits.items()):
            for key in (each.pieces[0][0] for each in kit.packages):
                if (session := self._cluster.sessions.get(session_of(key))) and key in session.held:
                    held[key] = version
        in_use = {view[0] for view in (*self._views, *self._arriving.values())}
        return sorted(self.kits.keys() - in_use - set(held.values()))

    def _visible(self, newest_first: list[int]) -> set[int]:
        files = [(version, self.versions[version]) for version in newest_first]
        views = {*self._views, *self._arriving.values()}
        for _, file in files:  # what each uploader would see next
            present = file.session in self._cluster.sessions
            views.add((self.newest, file.session if present else -1, file.user))
        visible = {newest_first[0]}
        for newest, session, user in views:
            ranks = [(f.session == session, f.user == user, at) for at, f in files if at <= newest]
            visible.add(max(ranks)[2] if ranks else newest_first[0])
        return visible
