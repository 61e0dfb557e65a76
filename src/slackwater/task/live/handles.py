"""The objects that can't be pickled, but whose copy in a fork is as good as the original."""

from __future__ import annotations

import os
from typing import Any

_PRAGMAS = "schema_version", "temp.schema_version", "user_version", "database_list"
_inherited: list[Any] = []  # never finalised: that would wait for threads that a fork lacks


class Handle:
    def __init__(self, target: Any) -> None:
        self.target = target

    def state(self) -> Any:
        """Differs once a task has changed it, as far as that can be seen."""
        return None

    def get_ready(self, made_at: float, all_handles: list[Handle]) -> bool:
        """False if this one's copy would not do."""
        raise NotImplementedError

    def after_fork(self) -> None:
        pass


class _Model(Handle):
    """An ONNX Runtime session. A fork lacks its threads, and so builds it again."""

    def state(self) -> Any:
        return self.target._sess

    def get_ready(self, made_at: float, all_handles: list[Handle]) -> bool:
        paths = [each.target._model_path for each in all_handles if type(each) is _Model]
        path = self.target._model_path
        if path and (paths.count(path) > 1 or os.stat(path).st_ctime > made_at):
            return False  # the file may be of another model by now
        return bool(self.target.get_providers() == ["CPUExecutionProvider"])

    def after_fork(self) -> None:
        _inherited.append(dict(vars(session := self.target)))
        session._sess_options_initial = options = session.get_session_options()
        options.intra_op_num_threads = options.intra_op_num_threads or 1  # not one for each core
        session.set_providers(list(session.get_provider_options().items()))


class _Client(Handle):
    """botocore's, which connects again once it has been closed."""

    def get_ready(self, made_at: float, all_handles: list[Handle]) -> bool:
        self.target.close()
        return True


class _Engine(Handle):
    """SQLAlchemy's. Other kinds of pool promise that each use has the same connection."""

    def get_ready(self, made_at: float, all_handles: list[Handle]) -> bool:
        pool = self.target.pool
        if type(pool).__name__ == "QueuePool" and not pool.checkedout():
            pool.dispose()
            return True
        return type(pool).__name__ == "NullPool"


class _Database(Handle):
    """SQLite's, in memory. A process that has its file open is not forked."""

    def state(self) -> Any:
        database, cursor = self.target, self.target.cursor()
        cursor.row_factory = None
        versions = [cursor.execute(f"pragma {name}").fetchall() for name in _PRAGMAS]
        return database.total_changes, database.in_transaction, database.row_factory, versions

    def get_ready(self, made_at: float, all_handles: list[Handle]) -> bool:
        return True


_KINDS: dict[str, type[Handle]] = {
    "onnxruntime.capi.onnxruntime_inference_collection.InferenceSession": _Model,
    "sqlalchemy.engine.base.Engine": _Engine,
    "sqlite3.Connection": _Database,
}


def handle_for(kind: type) -> type[Handle] | None:
    if kind.__module__ == "botocore.client" and hasattr(kind, "_make_api_call"):
        return _Client
    return _KINDS.get(f"{kind.__module__}.{kind.__name__}")
