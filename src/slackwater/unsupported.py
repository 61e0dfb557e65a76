"""The parts of dask.distributed that Slackwater lacks, each with what to use instead."""

from __future__ import annotations

from collections.abc import Mapping

_ACTORS = "client.submit(Class, actor=True)"
_EVENTS = "a Queue; what tasks print and warn of already reaches their client"
_REPORT = "client.report() or performance_report"
_PLUGIN = "a WorkerPlugin"
_TOKEN = "the cluster's token; traffic between machines is always encrypted"
_COMMANDS = "`slackwater scheduler` and `slackwater worker`, or LocalCluster"

ARGUMENTS = {
    "actor": _ACTORS,
    "actors": _ACTORS,
    "nanny": "the default: set-up reaches every task process",
    "security": _TOKEN,
    "serializers": "pickle's own hooks, such as __reduce__",
    "deserializers": "pickle's own hooks, such as __reduce__",
}

CLIENT_METHODS = {
    "amm": "the scheduler's settings; the memory manager is always on",
    "benchmark_hardware": "`slackwater demo`",
    "dump_cluster_state": "`slackwater status --json`",
    "get_events": _EVENTS,
    "get_metadata": "a Variable",
    "get_scheduler_logs": "the scheduler's own output",
    "get_task_stream": _REPORT,
    "log_event": _EVENTS,
    "loop": "client.sync, or Client(asynchronous=True) on your own loop",
    "nbytes": "client.report() or `slackwater explain KEY`",
    "normalize_collection": "the collection that persist returned",
    "restart_workers": "restart, which ends only your own work, or retire_workers",
    "set_metadata": "a Variable",
    "start": "Client(), which connects by itself",
    "story": "`slackwater explain KEY`",
    "subscribe_topic": _EVENTS,
    "unregister_scheduler_plugin": _PLUGIN,
    "unsubscribe_topic": _EVENTS,
}

WORKER_ATTRIBUTES = {
    "data": "client.has_what(), or pass the future to the task",
    "log_event": _EVENTS,
    "loop": "a task defined with `async def`, which runs on a loop of its own",
    "monitor": "client.report() or the dashboard",
    "scheduler": "get_client()",
}

NAMES = {
    **dict.fromkeys(("CondaInstall", "InstallPlugin", "PipInstall"), _PLUGIN),
    "Environ": "client.job_environment",
    **dict.fromkeys(("NannyPlugin", "SchedulerPlugin"), _PLUGIN),
    **dict.fromkeys(("Nanny", "Scheduler", "Worker"), _COMMANDS),
    **dict.fromkeys(("SpecCluster", "SSHCluster", "SubprocessCluster"), _COMMANDS),
    **dict.fromkeys(("get_task_metadata", "get_task_stream"), _REPORT),
    **dict.fromkeys(
        ("UploadDirectory", "UploadFile"), "client.upload_file, which takes a folder too"
    ),
    "Adaptive": "cluster.adapt()",
    "Reschedule": "retries=N",
    "Security": _TOKEN,
}


def refusal(name: str, instead: Mapping[str, str], prefix: str = "") -> str:
    return f"Slackwater does not support {prefix}{name}; use {instead[name]}"
