"""What a user had when her token stopped working."""

import asyncio
import contextlib
import os
import urllib.error
import urllib.request

import pytest

from slackwater import Lock
from slackwater.net.blobs import announced_size
from slackwater.net.links import Purpose, connect
from slackwater.protocol.transfers import Get
from tests.deploy.processes import eventually


def new_token(fleet):
    return fleet.command("user", "add", "ann", "--timeout=60").stdout.strip()


@pytest.mark.parametrize("ends_by", ["release", "close"])
def test_her_lock_is_held_until_she_lets_go_and_then_passes_on(fleet, ends_by):
    lock = Lock("table", fleet.start(workers=0))
    ann = fleet.client(token=new_token(fleet))
    hers = Lock("table", ann)
    hers.acquire()
    new_token(fleet)
    eventually(lambda: ann.status == "closed")
    assert not lock.acquire(timeout=0.5)
    hers.release() if ends_by == "release" else ann.close()
    assert lock.acquire(timeout=30)


@pytest.mark.parametrize("action", ["revoke", "add"])
def test_workers_stop_serving_her_on_old_links_and_new(fleet, action):
    (worker,) = fleet.start(workers=1).nthreads()
    ann = fleet.client(token=new_token(fleet))
    (token,) = ann.link.welcome.passes
    table = ann.submit(os.urandom, 1_000_000)
    value = table.result(60)
    ann.publish_dataset(table=table)
    request = Get(list(table.session.holds.delivered()))

    async def read(link):
        link.send(request)
        await link.receive_into(memoryview(data := bytearray(await announced_size(link))))
        return data

    async def main():
        with contextlib.closing(await connect(worker, token, Purpose.DATA)) as old:
            assert value in await read(old)
            ended = await asyncio.to_thread(fleet.command, "user", action, "ann", "--timeout=60")
            assert ended.returncode == 0
            with pytest.raises(ConnectionError):
                await read(old)
        new = await connect(worker, token, Purpose.DATA)
        with contextlib.closing(new), pytest.raises(ConnectionError):
            await read(new)

    asyncio.run(main())


def test_her_dashboard_key_stops_working(fleet):
    fleet.start(workers=0)

    def status(client):
        place, _, key = client.dashboard_link.partition("#key=")
        request = urllib.request.Request(
            f"{place}metrics", None, {"Authorization": f"Bearer {key}"}
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as page:
                return page.status
        except urllib.error.HTTPError as error:
            with error:
                return error.code

    first = fleet.client(token=new_token(fleet))
    assert status(first) == 200
    second = fleet.client(token=new_token(fleet))
    assert (status(first), status(second)) == (401, 200)
    fleet.command("user", "revoke", "ann", "--timeout=60")
    assert status(second) == 401


def test_a_quota_may_be_nothing_but_not_beyond_counting(fleet):
    client = fleet.start(workers=0)
    fleet.command("user", "set", "ann", "--kept-quota=0", "--timeout=60")
    assert [each["kept_quota"] for each in client.ask("users") if each["name"] == "ann"] == [1]
    for size in ("1e30", "1e999"):
        refusal = fleet.command("user", "set", "ann", f"--kept-quota={size}", "--timeout=60")
        assert refusal.returncode == 2 and "up to 1000PB" in refusal.stderr
