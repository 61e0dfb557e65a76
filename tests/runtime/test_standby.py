"""A standby's side of its link, with a real journal and a leader that is played."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import pytest
import uvloop
from msgspec.msgpack import Decoder

from slackwater.config.settings import SchedulerSettings
from slackwater.net.listener import listen
from slackwater.protocol.base import Ping
from slackwater.protocol.standby import Follow, FromStandby
from slackwater.protocol.transfers import Put
from slackwater.runtime.scheduler.failover import standby
from slackwater.runtime.scheduler.state import literals
from slackwater.runtime.scheduler.state.journal import Journal


@pytest.mark.parametrize("stuck", [False, True])
def test_a_standby_whose_disk_hangs_on_a_literal_stops_holding_the_leader_up(
    stuck, tmp_path, monkeypatch
):
    disk_works, decoder = threading.Event(), Decoder(FromStandby)
    monkeypatch.setattr(literals, "sync_folder", lambda _: stuck and disk_works.wait())
    monkeypatch.setattr(standby, "SLOW_WRITE_SECONDS", 0.05)
    monkeypatch.setattr(standby, "BEAT_SECONDS", 0.02)

    async def main(journal):
        last_word = asyncio.Future()

        async def lead(channel, _):
            assert isinstance(await channel.receive(decoder), Follow)
            channel.send(Put(1, 1, 0)), channel.write(b"x")
            heard = 0
            for beat in range(100):
                channel.send(Ping())
                await asyncio.sleep(0.01)
                heard = beat if list(channel.frames(decoder)) else heard
            last_word.set_result(heard)

        listener = await listen("127.0.0.1", 0, "token", lead, max_connections=1)
        follower = standby.Standby(SchedulerSettings(), "", "token", journal, None, None)
        etcd = SimpleNamespace(starts=dict)
        following = asyncio.create_task(follower._follow(f"127.0.0.1:{listener.port}", etcd))
        try:
            assert (await asyncio.wait_for(last_word, 30) < 50) is stuck
        finally:
            disk_works.set(), listener.close()
            await following

    with contextlib.closing(Journal(tmp_path)) as journal:
        uvloop.run(main(journal))
