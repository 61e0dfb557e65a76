"""Serves the dashboard, its JSON, Prometheus metrics and a health check."""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable
from functools import cached_property, partial
from importlib.resources import files
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from slackwater.config.settings import SchedulerSettings
from slackwater.observe import markup, metrics
from slackwater.observe.acceptor import Acceptor
from slackwater.observe.endpoint import SavedEndpoint
from slackwater.observe.findings import problems, remarks
from slackwater.observe.history import COARSE_SECONDS, History
from slackwater.observe.job_notes import notes_on
from slackwater.observe.machines import machines
from slackwater.observe.past_jobs import search_history
from slackwater.observe.profiles import Profile
from slackwater.observe.scripts import Scripts
from slackwater.protocol.viewers import viewer_of
from slackwater.protocol.views import Status

log = logging.getLogger(__name__)

T = TypeVar("T")
Sources = Callable[[], list[str]]  # of the keys that are accepted: see `viewer_of`
Ask = Callable[[str, dict[str, Any]], Any]

SNAPSHOT_SECONDS = 0.9  # a little under the page's interval
ASK_AGAIN_SECONDS = 0.05
PATIENCE_SECONDS = 12.0
# These hold nothing about the cluster. The page asks for that with the key from its link.
ASSETS = {
    "/": ("index.html", "text/html"),
    **{f"/{name}.css": (f"{name}.css", "text/css") for name in ("style", "report")},
    "/icon.svg": ("icon.svg", "image/svg+xml"),
    **{
        f"/{name}.js": (f"{name}.js", "text/javascript")
        for name in (
            *("page", "overview", "jobs", "fleet", "history", "results"),
            *("tables", "charts", "map", "text"),
        )
    },
}
HEADERS = {
    "Cache-Control": "no-store",
    # It may connect elsewhere, to find the standby that has taken over.
    "Content-Security-Policy": "default-src 'self'; connect-src *; base-uri 'none'; "
    "frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


class Snapshot:
    """One answer to `status`, encoded at most once however many ask for it."""

    def __init__(self, status: Status) -> None:
        self.status = status
        self.job_pages: dict[str, str] = {}
        self.taken_at = time.monotonic()

    @cached_property
    def json(self) -> bytes:
        return msgspec.json.encode(self.status)

    @cached_property
    def findings(self) -> dict[str, object]:
        return {
            "problems": problems(self.status),
            "remarks": remarks(self.status),
            "notes": {job.id: notes_on(job) for job in self.status.jobs},
            "machines": machines(self.status),
        }

    @cached_property
    def metrics(self) -> bytes:
        return metrics.render(self.status)


class Pages:
    def __init__(self, sources: Sources, ask: Ask, accepts: Callable[[int], bool]) -> None:
        self.address = ""  # the scheduler's, once it listens
        self._sources = sources
        self._accepts = accepts
        self._ask = ask
        self._snapshot: Snapshot | None = None
        self._history = History()
        self._scripts = Scripts(ask)

    def application(self) -> web.Application:
        application = web.Application(middlewares=[self._guard], client_max_size=1024)
        application.router.add_get("/health", self._health)
        application.router.add_get("/api/status", self._status)
        application.router.add_get("/api/overview", self._overview)
        application.router.add_get("/api/job", self._job)
        application.router.add_get("/api/profile", self._profile)
        application.router.add_get("/api/explain", self._explain)
        application.router.add_get("/api/history", self._past_jobs)
        application.router.add_get("/metrics", self._metrics)
        for path in ASSETS:
            application.router.add_get(path, self._asset)
        return application

    async def keep_history(self) -> None:
        """Samples even with no dashboard open, for whoever opens one after the trouble began."""
        while True:
            await asyncio.sleep(COARSE_SECONDS)
            try:
                self._current()
            except TimeoutError:
                pass  # the scheduler is ending its recovery
            except Exception:
                log.exception("could not sample the cluster's status")

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != "/health" and request.path not in ASSETS:
            self._viewer(request)
        response = await handler(request)
        response.headers.update(HEADERS)
        return response

    def _viewer(self, request: web.Request) -> str | None:
        scheme, _, key = request.headers.get("Authorization", "").partition(" ")
        try:
            return viewer_of(self._sources(), key if scheme == "Bearer" else "", self._accepts)
        except ValueError:
            raise web.HTTPUnauthorized(
                text="This needs the dashboard key, which `slackwater status` shows.\n",
                headers={"WWW-Authenticate": "Bearer"},
            ) from None

    def _current(self) -> Snapshot:
        if not self._snapshot or time.monotonic() - self._snapshot.taken_at >= SNAPSHOT_SECONDS:
            self._snapshot = Snapshot(self._ask("status", {}))
            self._history.record(self._snapshot.status)
        return self._snapshot

    async def _health(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _status(self, request: web.Request) -> web.Response:
        return web.Response(body=self._current().json, content_type="application/json")

    async def _overview(self, request: web.Request) -> web.Response:
        try:
            since = float(request.query.get("since", 0))
        except ValueError:
            raise web.HTTPBadRequest(text="since must be a Unix time.\n") from None
        snapshot = self._current()
        overview = {
            "status": msgspec.Raw(snapshot.json),
            **snapshot.findings,
            "scripts": self._scripts.notable(self._viewer(request)),
            "script_count": self._scripts.count(self._viewer(request)),
            "history": self._history.since(since),
        }
        return web.Response(body=msgspec.json.encode(overview), content_type="application/json")

    async def _job(self, request: web.Request) -> web.Response:
        job, snapshot = request.query.get("job", ""), self._current()
        if found := await _patiently(partial(self._scripts.find, job, self._viewer(request))):
            # Not kept in the snapshot, which every viewer shares.
            obstacle = next((e.obstacle for e in snapshot.status.jobs if e.id == job), None)
            page = markup.script_part(*found, obstacle, self.address)
        elif not (page := snapshot.job_pages.get(job, "")):
            page = markup.job_part(await self._answer("report", job=job), self.address)
            snapshot.job_pages[job] = page
        return web.Response(text=page, content_type="text/html")

    async def _profile(self, request: web.Request) -> web.Response:
        found = await self._answer("probe", what="profile", job=request.query.get("job", ""))
        samples = [sample for each in found.values() for sample in each]
        # The files that stacks name are the user's choice, so none is read here.
        page = await asyncio.to_thread(lambda: markup.part(None, Profile(samples, source=False)))
        return web.Response(text=page, content_type="text/html")

    async def _explain(self, request: web.Request) -> web.Response:
        found = await self._answer("explain", name=request.query.get("name", ""), partial=True)
        return web.Response(body=msgspec.json.encode(found), content_type="application/json")

    async def _past_jobs(self, request: web.Request) -> web.Response:
        return await search_history(self._answer, request, self._viewer(request))

    async def _answer(self, verb: str, **arguments: Any) -> Any:
        return await _patiently(partial(self._ask, verb, arguments))

    async def _metrics(self, request: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=self._current().metrics, headers=headers)

    async def _asset(self, request: web.Request) -> web.Response:
        name, kind = ASSETS[request.path]
        content = (files("slackwater.observe") / "static" / name).read_bytes()
        return web.Response(body=content, content_type=kind, charset="utf-8")


class Dashboard:
    def __init__(self, acceptor: Acceptor, runner: web.AppRunner, pages: Pages) -> None:
        self.port = acceptor.port
        self._acceptor = acceptor
        self._runner = runner
        self._pages = pages
        self._sampling = asyncio.create_task(pages.keep_history())

    def name_scheduler(self, address: str) -> None:
        """Says where it listens, for the commands that pages show."""
        self._pages.address = f"tcp://{address}"

    async def close(self) -> None:
        self._sampling.cancel()
        await self._acceptor.close()
        await self._runner.cleanup()


async def serve_dashboard(
    settings: SchedulerSettings, sources: Sources, ask: Ask, accepts: Callable[[int], bool]
) -> Dashboard:
    """Raises OSError if the port can't be had. `ask` is `Questions.inspect`."""
    pages = Pages(sources, ask, accepts)
    http_log = log.getChild("http")
    http_log.addFilter(_is_our_fault)
    runner = web.AppRunner(
        pages.application(), access_log=None, logger=http_log, shutdown_timeout=0.1
    )
    await runner.setup()
    assert runner.server
    saved = SavedEndpoint(settings.state_dir, settings.port)
    acceptor = Acceptor(settings.host, settings.dashboard_port, saved, runner.server)
    return Dashboard(acceptor, runner, pages)


async def _patiently(ask: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            return ask()
        except TimeoutError:
            await asyncio.sleep(ASK_AGAIN_SECONDS)
        except ValueError as error:
            raise web.HTTPNotFound(text=f"The scheduler says that {error}.\n") from None
    raise web.HTTPServiceUnavailable(text="The scheduler is busy. Try again.\n")


def _is_our_fault(record: logging.LogRecord) -> bool:
    # aiohttp logs a malformed request with a traceback, quoting headers that may hold the key.
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))
