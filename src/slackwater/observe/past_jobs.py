"""Answers the dashboard's searches of the history of jobs."""

from __future__ import annotations

import time
from collections.abc import Awaitable, Callable
from datetime import timedelta, timezone
from typing import Any

import msgspec
from aiohttp import web

from slackwater.observe.dates import period_asked

SHOWN = 200


async def search_history(
    answer: Callable[..., Awaitable[Any]], request: web.Request, viewer: str | None
) -> web.Response:
    """`viewer` is the user whose key asks, if it is not the cluster's own."""
    query = request.query
    try:
        zone = timezone(timedelta(minutes=int(query.get("minutes_east", 0))))
    except (ValueError, OverflowError):
        raise web.HTTPBadRequest(text="minutes_east must be a time zone's offset.\n") from None
    try:
        dates = query.get("since", ""), query.get("until", ""), query.get("date", "")
        since, until = period_asked(*dates, time.time(), zone)
    except ValueError as error:
        raise web.HTTPBadRequest(text=f"{error}.\n") from None
    found = await answer(
        "history",
        user=query.get("user", ""),
        name=query.get("name", ""),
        state=query.get("state") or None,
        since=since,
        until=until,
        limit=SHOWN,
        only_user=viewer,
    )
    page = {**msgspec.structs.asdict(found), "since": since, "until": until}
    return web.Response(body=msgspec.json.encode(page), content_type="application/json")
