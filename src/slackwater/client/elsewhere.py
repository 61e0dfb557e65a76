"""Stands for the clusters that only Linux can start, so that any program can import their names."""

from __future__ import annotations

from slackwater.system.portable import NEEDS_LINUX


class LocalCluster:
    def __init__(self, *args: object, **kwargs: object) -> None:
        raise NotImplementedError(NEEDS_LINUX.format(type(self).__name__))


class SLURMCluster(LocalCluster):
    pass
