"""The client's methods for giving tasks files, packages and environment variables."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from xxhash import xxh3_128

from slackwater.client.archives import Archive
from slackwater.client.connection import Connection
from slackwater.client.errors import LimitExceeded, as_exception
from slackwater.client.futures import Future, await_ends
from slackwater.client.naming import token_of, unique_token
from slackwater.client.recall import replay
from slackwater.client.reloads import note_sources
from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.client.session.state import Session
from slackwater.client.work import Job
from slackwater.config.limits import KIB, MAX_FILE_BYTES, MAX_VARIABLES_BYTES
from slackwater.dask_compat import divisions
from slackwater.graph import compile_literals
from slackwater.protocol.clients import UploadFile
from slackwater.protocol.kits import Kit, Package
from slackwater.serialization.values import Packed
from slackwater.system import writes
from slackwater.task.environment import is_read_at_start

Location = str | os.PathLike[str]


class _Shipped(NamedTuple):
    package: Package
    session: Session
    pieces: list[Future[Any]]  # which keep it at the scheduler


class Shipping(Connection):
    @contextmanager
    def job_environment(
        self,
        variables: Mapping[str, str] | None = None,
        packages: Location | Iterable[Location] = (),
    ) -> Iterator[None]:
        """Gives environment variables and packages to the work that is submitted in the block.

        They reach the tasks that those tasks submit, and no others. A package is a file or a
        folder. One that is as this client last shipped it is not sent again.
        """
        checked = _checked(variables or {})
        paths = [packages] if isinstance(packages, str | os.PathLike) else packages
        archives = list(map(Archive, paths))
        names = [each.name for each in archives]
        if twice := next((each for each in names if names.count(each) > 1), None):
            raise ValueError(f"two of these packages are called {twice!r}")
        shipped = list(map(self._ship, archives))
        with self.kits.block(Kit(checked, [each.package for each in shipped])):
            yield

    def upload_file(self, filename: Location, load: bool = True) -> None:
        """Puts a .py, .zip or .egg file, or a folder, on the import path of later tasks.

        A folder or a file of over 4 MiB reaches only this client's.
        Modules are imported when a task first needs them, whatever `load` is.
        """
        path = Path(filename)
        divisions.note_new_code()
        is_small = not path.is_dir() and path.stat().st_size <= MAX_FILE_BYTES
        if is_small:
            contents = path.read_bytes()
            writes.changes_shared_state()
            replay.note_set_up((path.name, contents))
            self.session.commit(UploadFile(UNNUMBERED, path.name, contents))
            others = {name: it for name, it in self._uploaded.items() if name != path.name}
            self._uploaded = others | {path.name: token_of(contents)}
            self.kits.sources[path.name] = note_sources([path])
            self.kits.others_sources[path.name] = self.kits.sources[path.name]
        if not is_small or self.kits.has_packages:  # only a package can come before those
            shipped = self._ship(archive := Archive(path))
            self._uploads.pop(archive.name, None)
            self._uploads[archive.name] = archive.root, shipped
            self.kits.uploaded = {name: each.package for name, (_, each) in self._uploads.items()}

    @cached_property
    def _shipped(self) -> dict[str, _Shipped]:
        """The latest of each name."""
        return {}

    @cached_property
    def _uploads(self) -> dict[str, tuple[Path, _Shipped]]:
        return {}

    def _upload_again(self) -> None:
        """All that this client held has been let go."""
        for path, _ in list(self._uploads.values()):
            Shipping.upload_file(self, path)

    def _ship(self, archive: Archive) -> _Shipped:
        session, earlier = self.session, self._shipped.get(archive.name)
        is_there = earlier and all(each.status == "finished" for each in earlier.pieces)
        is_there = is_there and earlier and earlier.session is session
        if earlier and is_there and archive.digest() == earlier.package.digest:
            self.kits.packed_sources[earlier.package.digest] = note_sources(archive.paths)
            return earlier
        digest, token, stamps = xxh3_128(), unique_token(), list[tuple[int, int]]()

        def literals() -> Iterator[tuple[tuple[str, int], Packed]]:
            for index, piece in enumerate(archive.pieces()):
                digest.update(piece)
                literal = Packed([memoryview(piece)], len(piece))  # so it is stored as it is
                stamps.append((literal.size, literal.checksum()))
                yield (f"package-{token}", index), literal

        with session.jobs.new() as (number, _), Job(session, number, f"ship {archive.name}") as job:
            futures = list(job.want(compile_literals(literals(), session.reserve), self).values())
        await_ends(futures)
        for each in futures:
            if each.lease.hold.failure is not None:
                raise as_exception(each.lease.hold.failure)
        pieces = [(each.id, *stamp) for each, stamp in zip(futures, stamps, strict=True)]
        package = Package(archive.name, digest.hexdigest(), pieces)
        self.kits.packed_sources[package.digest] = note_sources(archive.paths)
        shipped = self._shipped[archive.name] = _Shipped(package, session, futures)
        return shipped


def _checked(variables: Mapping[str, str]) -> dict[str, str]:
    for name, value in variables.items():
        if not (isinstance(name, str) and isinstance(value, str)):
            raise TypeError(f"the variable {name!r} must have text as its name and its value")
        if not name or "=" in name or "\0" in name + value:
            raise ValueError(f"{name!r} can't be the name of a variable, or has a NUL in its value")
        if is_read_at_start(name):
            raise ValueError(
                f"{name} is read before a process has a job, so set it where workers are started"
            )
    if len("".join(map("".join, variables.items())).encode()) > MAX_VARIABLES_BYTES:
        raise LimitExceeded(f"a job's variables may have {MAX_VARIABLES_BYTES // KIB} KiB in all")
    return dict(variables)
