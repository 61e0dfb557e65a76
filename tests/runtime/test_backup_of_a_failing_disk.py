"""A backup is most wanted when the state folder's disk takes no more writes."""

import asyncio
import contextlib

from slackwater.net.links import Purpose, connect, listen
from slackwater.runtime.scheduler import backups
from slackwater.runtime.scheduler.state.journal import Journal
from tests.cluster.fleet import TOKEN


def test_it_has_all_that_was_acknowledged(tmp_path, monkeypatch):
    monkeypatch.setattr(backups, "FLUSH_SECONDS", 0.01)

    def fail(calls):
        raise OSError(5, "Input/output error")

    async def main(journal):
        async def serve(channel, _):
            await backups.send(channel, journal, str(tmp_path / "state"), dict, None)

        journal.write([(1, 1, b"acknowledged")], (written := asyncio.Event()).set)
        await written.wait()
        journal._commit = fail
        with contextlib.closing(
            await listen("127.0.0.1", 0, TOKEN, serve, max_connections=4)
        ) as server:
            channel = await connect(f"127.0.0.1:{server.port}", TOKEN, Purpose.BACKUP)
            with contextlib.closing(channel):
                await asyncio.wait_for(backups.receive(channel, tmp_path / "backup"), 60)

    with contextlib.closing(Journal(tmp_path / "state")) as journal:
        asyncio.run(main(journal))
    with contextlib.closing(Journal(tmp_path / "backup")) as backup:
        assert list(backup.load()) == [(1, 1, b"acknowledged")]
