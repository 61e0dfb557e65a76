"""The commands and their flags."""

from __future__ import annotations

import argparse
from collections.abc import Collection
from dataclasses import fields
from pathlib import Path
from typing import Any, NoReturn

from slackwater import __version__
from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.deploy.sources import ROLES, Settings, flag_of, unknown

LIMIT_HELP = "give up connecting or waiting after this, as in 2h"
ADDRESS_HELP = (
    "the scheduler, as tcp://HOST:PORT, and any standbys after commas "
    "(default: SLACKWATER_ADDRESS, else this machine)"
)
WAIT_CONNECT_SECONDS = 600.0  # as for a client whose scheduler goes away later
METAVARS: dict[type, str] = {int: "N", float: "NUMBER", str: "TEXT"}
DASK_FLAGS = {
    "--nthreads": "--slots",
    "--nworkers": "--nodes",
    "--local-directory": "--spill-dir",
    "--dashboard-address": "--dashboard-port",
}
SHARED_SETTINGS = ("host", "port", "contact_address", "scheduler_file")
UP_HELP = {"state_dir": "folder where accepted jobs are kept (default: a temporary one)"}
MANY_HELP = {
    "name": "start of the workers' names",
    "memory_limit": "each worker's memory cap (default: a share of the machine)",
    "spill_dir": "folder on a real disk, under which each worker gets its own",
}


class Parser(argparse.ArgumentParser):
    """Reports a mistake in one line, and takes no abbreviations."""

    def __init__(self, **options: Any) -> None:
        super().__init__(allow_abbrev=False, **options)

    def error(self, message: str) -> NoReturn:
        raise SettingError(f"{message} (see {self.prog} --help)")

    def parse_known_args(self, args: Any = None, namespace: Any = None) -> Any:
        options, extra = super().parse_known_args(args, namespace)
        for word in extra:
            flag = word.partition("=")[0]
            if DASK_FLAGS.get(flag) in self._option_string_actions:
                raise SettingError(f"unknown option {flag}; did you mean {DASK_FLAGS[flag]}?")
            if word.startswith("--"):
                raise unknown("option", flag, self._option_string_actions)
        return options, extra


def build_parser() -> Parser:
    parser = Parser(prog="slackwater", description="A task-graph cluster that holds its memory cap")
    parser.add_argument("--version", action="version", version=f"slackwater {__version__}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")

    def command(name: str, module: str, meaning: str) -> Parser:
        added = commands.add_parser(name, help=meaning, description=meaning)
        added.set_defaults(module=module, outcome_file=None, log_level=None)
        return added

    def server(name: str, module: str, meaning: str) -> Parser:
        added = command(name, module, meaning)
        added.add_argument("--config", metavar="FILE", help="TOML file of settings")
        added.add_argument("--log-level", metavar="LEVEL", help="debug, info, warning or error")
        added.add_argument("--outcome-file", type=Path, help=argparse.SUPPRESS)
        added.add_argument("--token-socket", type=int, help=argparse.SUPPRESS)
        return added

    def question(name: str, meaning: str, may_wait: bool = False) -> Parser:
        added = command(name, "questions", meaning)
        added.add_argument("--address", help=ADDRESS_HELP)
        if may_wait:
            added.add_argument("--timeout", dest="limit", metavar="TIME", help=LIMIT_HELP)
        else:
            meaning = "seconds to wait to connect"
            added.add_argument("--timeout", type=float, default=5, help=meaning)
        added.add_argument("--json", action="store_true", help="print JSON")
        return added

    scheduler = server("scheduler", "servers", "run the scheduler")
    _add_settings(scheduler, SchedulerSettings)

    worker = server("worker", "servers", "run one worker")
    worker.add_argument("address", nargs="?", help=ADDRESS_HELP)
    worker.add_argument("--temporary-folder", action="store_true", help=argparse.SUPPRESS)
    _add_settings(worker, WorkerSettings)
    for probed in (scheduler, worker):
        meaning = "answer /health and /ready on this port, in plain HTTP"
        probed.add_argument("--health-port", type=port, default=0, metavar="N", help=meaning)

    nodes = server("nodes", "groups", "run many workers here, and restart those that die")
    nodes.add_argument("address", nargs="?", help=ADDRESS_HELP)
    _add_settings(nodes, WorkerSettings, MANY_HELP | {"port": "the first worker's port"})

    up = server("up", "groups", "run a whole cluster on this machine")
    _add_settings(up, SchedulerSettings, UP_HELP)
    _add_settings(up, WorkerSettings, MANY_HELP, without=("name", *SHARED_SETTINGS))

    meaning = "how many standby schedulers to run, with an etcd of their own"
    up.add_argument("--standbys", type=int, default=0, metavar="N", help=meaning)

    for many in (nodes, up):
        meaning = "how many workers (default: as the cores and memory allow)"
        many.add_argument("--nodes", type=int, metavar="N", help=meaning)

    status = question("status", "show workers, jobs, and the largest and hottest results")
    status.add_argument("address", nargs="?", default=argparse.SUPPRESS, help="as --address")
    status.add_argument("--all", action="store_true", help="list every worker")
    explain = question(
        "explain", "show who holds and waits for a result, and the decisions about it"
    )
    explain.add_argument("key", metavar="KEY", nargs="+", help="as `status` shows it, or x,0,1")
    retire = question("retire", "move workers' results elsewhere, then stop them")
    retire.add_argument("names", metavar="NAME", nargs="+", help="a name, an address or a host")
    retire.add_argument("--gone", action="store_true", help="they are lost or unreadable for good")
    unclaimed = question("unclaimed", "list results that workers keep for another state folder")
    unclaimed.add_argument("--delete", action="store_true", help="give them up, for good")
    cancel = question("cancel", "cancel a job")
    cancel.set_defaults(module="jobs")
    resume = question("resume", "let a job go on that waits after a backup was restored")
    resume.set_defaults(module="jobs")
    report = question("report", "show what a job cost, by task group")
    meaning = "from the JOB column of `status` or `history`"
    for about_a_job in (cancel, report):
        about_a_job.add_argument("job", metavar="JOB", help=meaning)
    which = resume.add_mutually_exclusive_group(required=True)
    which.add_argument("job", metavar="JOB", nargs="?", help=meaning)
    which.add_argument("--all", action="store_true", help="all yours, or as an operator everyone's")
    _add_search(question("history", "find past jobs, and total each user's slot time"))

    meaning = "run a Python script on the cluster, and print its job's number"
    _add_submit(question("submit", meaning, may_wait=True))
    _add_jobs(question("jobs", "list submitted scripts"))
    logs = command("logs", "jobs", "print a submitted script's output")
    logs.add_argument("--timeout", type=float, default=5, help="seconds to wait to connect")
    wait = command("wait", "jobs", "wait for a submitted script, and exit with its status")
    wait.set_defaults(timeout=WAIT_CONNECT_SECONDS)
    wait.add_argument("--timeout", dest="limit", metavar="TIME", help=LIMIT_HELP)
    wait.add_argument("--json", action="store_true", help="print JSON")
    for about_a_script in (logs, wait):
        about_a_script.add_argument("job", metavar="JOB", help="its number, or its --id")
        about_a_script.add_argument("--address", help=ADDRESS_HELP)
        meaning = "print its output as it comes, until it ends"
        about_a_script.add_argument("-f", "--follow", action="store_true", help=meaning)

    meaning = "issue, change, revoke or list users' tokens"
    user = question("user", meaning)
    user.add_argument(
        "action",
        choices=["add", "set", "revoke", "list", "trust"],
        help="`add` prints a token; `trust` ends their suspension after a restore",
    )
    user.add_argument("name", metavar="NAME", nargs="?")
    user.add_argument("--weight", type=float, help="its share beside other users' (default: 1)")
    meaning = "slots that it gets first, and that are kept for it while it runs (default: 0)"
    user.add_argument("--min-slots", metavar="N", help=meaning)
    user.add_argument("--max-slots", metavar="N", help="most that it may hold (default: all)")
    meaning = "most that it may keep in the state folder, or auto"
    user.add_argument("--state-quota", metavar="SIZE", help=meaning)
    user.add_argument("--kept-quota", metavar="SIZE", help="the same, for its results on workers")

    token = question("token", "print the workers' token, or change the cluster's")
    token.set_defaults(module="access")
    meaning = "`change` prints a new token, and `finish` then ends the former one"
    token.add_argument("action", choices=["workers", "change", "finish"], help=meaning)
    meaning = "finish even though that locks out some clients or workers"
    token.add_argument("--force", action="store_true", help=meaning)

    environment = question("environment", "keep a named environment for some users")
    environment.set_defaults(module="access")
    environment.add_argument("name", metavar="NAME", nargs="?", help="as its workers were given it")
    whom = environment.add_mutually_exclusive_group()
    whom.add_argument("--users", metavar="USER", nargs="+", help="all those who may use it")
    whom.add_argument("--open", action="store_true", help="let every user use it again")

    shared = question("shared", "list the locks, events, variables and queues that are in use")
    shared.set_defaults(module="shared")
    shared.add_argument("--clear", metavar="NAME", nargs="+", help="empty it, or end its leases")

    cache = question("cache", "list or clear the results that `dask.annotate(cache=...)` keeps")
    cache.set_defaults(module="cache")
    cache.add_argument("action", choices=["list", "clear"], type=str.lower)
    cache.add_argument("--user", default="", help="whose (default: `list` all, `clear` your own)")

    backup = command("backup", "backup", "copy a running scheduler's state to a new folder here")
    backup.add_argument("folder", metavar="FOLDER", help="it appears only once it is whole")
    backup.add_argument("--address", help=ADDRESS_HELP)
    backup.add_argument("--timeout", type=float, default=5, help="seconds to wait to connect")

    lead = command("lead", "vacancy", "let a scheduler that waits for an operator take over")
    lead.add_argument("scheduler", metavar="ADDRESS", help="as its log and `status` give it")

    commands.add_parser("demo", help="run a nightly job on a local cluster, and check it")
    return parser


def port(text: str) -> int:
    """argparse's message has this function's name."""
    if not 0 <= (number := int(text)) <= 65535:
        raise ValueError(text)
    return number


def _add_submit(submit: Parser) -> None:
    submit.set_defaults(module="submit", timeout=30)
    submit.usage = "slackwater submit [options] SCRIPT [ARGUMENT ...]"
    add = submit.add_argument
    add("script", metavar="SCRIPT", nargs=argparse.REMAINDER, help="all after it are its arguments")
    add("--wait", action="store_true", help="wait for its end, and exit with its status")
    add("-f", "--follow", action="store_true", help="the same, and print its output")
    add("--id", help="a name of your own; a second submit with it only gives the first one's job")
    add("--name", help="for lists and the history (default: the script's file name)")
    repeated: dict[str, Any] = {"action": "append", "default": []}
    add("--env", metavar="NAME[=VALUE]", help="a variable for it and its tasks", **repeated)
    add("--working-dir", metavar="FOLDER", help="ship this, and run it in a copy")
    add("--package", metavar="PATH", help="ship this, for it and its tasks to import", **repeated)
    add("--environment", metavar="NAME", help="use the workers that were given this name")
    add("--ignore-versions", action="store_true", help="even if theirs differ from this machine's")
    add("--restarts", type=int, default=0, metavar="N", help="times to run it again if it is lost")
    add("--worker", metavar="NAME", help="run it there, or on that host", **repeated)
    add(
        "--resources", default="", metavar="TEXT", help="what it takes of its worker's, as in GPU=1"
    )


def _add_jobs(jobs: Parser) -> None:
    jobs.set_defaults(module="jobs")
    jobs.add_argument("job", metavar="JOB", nargs="?", help="only this one")
    jobs.add_argument("--user", help="only this user's")
    states = ["queued", "running", "finished", "failed", "cancelled"]
    jobs.add_argument("--state", type=str.lower, choices=states)
    jobs.add_argument("--limit", type=int, default=50, metavar="N", help="most ended ones to list")


def _add_search(history: Parser) -> None:
    history.set_defaults(module="history")
    history.add_argument("--user", default="", help="only this user's")
    history.add_argument("--name", default="", help="a part of the name, or a pattern with *")
    for flag, meaning in {
        "--date": "that ran then, as in 2027-01-05, yesterday or last night",
        "--since": "that ran then or later, as in 22:00, monday or 12h",
        "--until": "that ran then or earlier",
    }.items():
        history.add_argument(flag, nargs="+", default=[], metavar="WHEN", help=meaning)
    states = ["running", "finished", "failed", "cancelled"]
    history.add_argument("--state", type=str.lower, choices=states)
    history.add_argument("--limit", type=int, default=50, metavar="N", help="most jobs to list")


def _add_settings(
    parser: Parser,
    kind: type[Settings],
    meanings: dict[str, str] | None = None,
    without: Collection[str] = (),
) -> None:
    group = parser.add_argument_group(f"{ROLES[kind]} settings")
    for setting in fields(kind):
        if setting.name not in without:
            default = f" (default: {setting.default})" if setting.default else ""
            group.add_argument(
                flag_of(setting.name),
                metavar="SIZE" if setting.metadata["size"] else METAVARS[type(setting.default)],
                help=(meanings or {}).get(setting.name, setting.metadata["help"] + default),
            )
