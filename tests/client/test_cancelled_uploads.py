"""An upload that is cancelled as its connection fails must not live on."""

import asyncio
from types import SimpleNamespace

from slackwater.client.session import link
from slackwater.client.session.transfers import Transfers
from slackwater.protocol.clients import Release


def test_an_upload_that_fails_as_it_is_cancelled_is_not_tried_again(monkeypatch):
    monkeypatch.setattr(link, "LONGEST_RETRY_SECONDS", 0)
    item = SimpleNamespace(uploaded=False, uploads=[(1, SimpleNamespace(size=1))])
    item.message, tries = Release(1, []), []

    async def put(run, seq):
        tries.append(run)
        if len(tries) > 1:
            return ""
        owner._uploading.popitem()[1].cancel()
        raise ConnectionError

    owner = SimpleNamespace(transfers=Transfers(), _uploading={}, _flush=lambda: None)
    owner.transfers._put = put

    async def upload():
        task = owner._uploading[id(item)] = asyncio.create_task(link.Link._upload(owner, item))
        await asyncio.wait([task])

    asyncio.run(upload())
    assert len(tries) == 1
