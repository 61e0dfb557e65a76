"""Deletes a state folder's objects from its store, before that temporary folder is removed."""

from __future__ import annotations

import asyncio
import contextlib
import sys

from slackwater.core.state.stored import Shelf, decode
from slackwater.protocol.store import Errand, Object
from slackwater.runtime.porter import Porter, reason
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.store_keeper import LANES


async def _delete(url: str, objects: list[Object]) -> None:
    async def work() -> None:
        while objects:
            await porter.do(Errand("delete", objects.pop()))

    with contextlib.closing(Porter(url, LANES)) as porter:
        await asyncio.gather(*(work() for _ in range(LANES)))


def main(folder: str) -> None:
    with contextlib.closing(Journal(folder)) as journal:
        urls = [decode(*row).value.url for row in journal.load(Shelf.STORE)]
        objects = [decode(*row).value.object for row in journal.load(Shelf.OBJECT)]
    try:
        if objects:
            asyncio.run(_delete(urls[-1], objects))
    except OSError as error:
        sys.exit(f"results are left in the store {urls[-1]}: {reason(error)}")


if __name__ == "__main__":
    main(sys.argv[1])
