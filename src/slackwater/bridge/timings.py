"""Marks the timings in dask-ml's results, so that a result made again counts as the same one.

An unseeded model would not be, so it is marked to be saved. The functions change only in task
processes.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

from slackwater.dask_compat.diverting import divert


class Timing(float):
    """Is stored as a plain float. Its size is no part of a result's meaning."""

    def __reduce__(self) -> Any:
        return float, (float(self),)


def change_searches(module: Any) -> None:
    for function in module.fit, module.pipeline, module.feature_union:
        divert(function, partial(_marking, _of_fit))
    divert(module.fit_transform, partial(_marking, lambda made: (_of_fit(made[0]), made[1])))
    divert(module.score, partial(_marking, _of_scores))


def change_incremental_searches(module: Any) -> None:
    divert(module._partial_fit, partial(_marking, _of_partial_fit))
    divert(module._score, partial(_marking, _of_history))


def _marking(mark: Callable[[Any], Any], original: Any, /, *args: Any, **kwargs: Any) -> Any:
    from slackwater.task import worker

    made = original(*args, **kwargs)
    return made if worker.task is None else mark(made)


def _of_fit(made: tuple[Any, float]) -> tuple[Any, float]:
    return made[0], Timing(made[1])


def _of_scores(made: tuple[Any, ...]) -> tuple[Any, ...]:
    return Timing(made[0]), made[1], Timing(made[2]), *made[3:]


def _of_partial_fit(made: tuple[Any, dict[str, Any]]) -> tuple[Any, dict[str, Any]]:
    from slackwater.task import worker

    model, entry = made
    seeds = [seed for name, seed in model.get_params().items() if name.endswith("random_state")]
    if worker.task is not None and (not seeds or None in seeds):
        worker.task.is_unique = True
    return model, _of_history(entry)


def _of_history(entry: dict[str, Any]) -> dict[str, Any]:
    times = entry.keys() & {"partial_fit_time", "score_time"}
    return entry | {name: Timing(entry[name]) for name in times}
