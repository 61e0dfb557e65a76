"""Serves the dashboard, its JSON, Prometheus metrics and a health check."""

from __future__ import annotations

import hmac
import time
from collections.abc import Callable
from functools import cached_property
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from slackwater.observe.access import dashboard_key
from slackwater.observe.gate import Gate

Ask = Callable[[str, dict[str, Any]], Any]

SNAPSHOT_SECONDS = 1.0
# These hold nothing about the cluster. The page asks for that with the key from its link.
ASSETS = {
    "/": ("index.html", "text/html"),
}
HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


class Snapshot:
    """One answer to `status`, encoded at most once however many ask for it."""

    def __init__(self, status: dict[str, Any]) -> None:
        self.status = status
        self.taken_at = time.monotonic()

    @cached_property
    def json(self) -> bytes:
        return msgspec.json.encode(self.status)


class Pages:
    def __init__(self, token: str, ask: Ask) -> None:
        self._authorization = f"Bearer {dashboard_key(token)}".encode()
        self._ask = ask
        self._snapshot: Snapshot | None = None

    def application(self) -> web.Application:
        application = web.Application(middlewares=[self._guard], client_max_size=1024)
        application.router.add_get("/health", self._health)
        application.router.add_get("/api/status", self._status)
        return application

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        offered = request.headers.get("Authorization", "").encode(errors="surrogateescape")
        is_open = request.path == "/health" or request.path in ASSETS
        if not is_open and not hmac.compare_digest(offered, self._authorization):
            raise web.HTTPUnauthorized(
                text="This needs the dashboard key, which `slackwater status` shows.\n",
                headers={"WWW-Authenticate": "Bearer"},
            )
        response = await handler(request)
        response.headers.update(HEADERS)
        return response

    def _current(self) -> Snapshot:
        if not self._snapshot or time.monotonic() - self._snapshot.taken_at >= SNAPSHOT_SECONDS:
            self._snapshot = Snapshot(self._ask("status", {}))
        return self._snapshot

    async def _health(self, request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _status(self, request: web.Request) -> web.Response:
        return web.Response(body=self._current().json, content_type="application/json")


class Dashboard:
    def __init__(self, gate: Gate, runner: web.AppRunner) -> None:
        self.port = gate.port
        self._gate = gate
        self._runner = runner

    async def close(self) -> None:
        await self._gate.close()
        await self._runner.cleanup()


async def serve_dashboard(host: str, port: int, token: str, ask: Ask) -> Dashboard:
    """Raises OSError if the port can't be had. `ask` answers a verb at once."""
    runner = web.AppRunner(Pages(token, ask).application(), access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    assert runner.server
    return Dashboard(Gate(host, port, runner.server), runner)
