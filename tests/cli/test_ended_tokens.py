"""A restore revives no token that was ended after its backup."""

import asyncio
import shutil
from contextlib import ExitStack, closing
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from slackwater import LocalCluster
from slackwater.core.state.keys import Keys, digest_of
from slackwater.core.state.stored import Shelf, StoredKeys, decode
from slackwater.net.listener import listen
from slackwater.protocol.tokens import workers_token
from slackwater.runtime import StartError
from slackwater.runtime.scheduler import ended_tokens
from slackwater.runtime.scheduler.state.journal import Journal
from tests.cli.test_tokens import printed
from tests.cluster.fleet import TOKEN


def test_a_token_that_was_ended_after_the_backup_stays_ended(fleet):
    fleet.start(workers=1).close()
    printed(fleet, "backup", str(backup := fleet.folder / "backup"))
    new = printed(fleet, "token", "change")
    printed(fleet, "token", "finish", "--force", token=new)

    def restore():
        fleet.kill("scheduler")
        shutil.rmtree(fleet.state), shutil.copytree(backup, fleet.state)
        return fleet.restart("scheduler")

    restore()
    fleet.client(token=new).wait_for_workers(1, timeout=120)
    with pytest.raises(PermissionError):
        fleet.client(token=TOKEN)

    # As on another machine, where only the workers can tell.
    (keys := Keys()).apply(stored_keys(fleet.folder, backup))
    ended_tokens._path(keys, str(fleet.state)).unlink()
    assert restore().wait(120)
    assert "refused by 1 of its workers" in fleet.log("scheduler")
    fleet.environment["SLACKWATER_TOKEN"] = new
    fleet.restart("scheduler")
    fleet.client(token=new).wait_for_workers(1, timeout=120)


def test_a_local_cluster_opens_a_backup_under_a_new_token(tmp_path, monkeypatch):
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    tokens = []
    for workers in 0, 1:
        settings = {"memory_limit": "256MiB", "state_dir": str(tmp_path), "recovery_wait": 0}
        with LocalCluster(n_workers=workers, **settings) as cluster:
            tokens.append(cluster.token)
        (tmp_path / "restored").touch()
    assert tokens[0] != tokens[1] == (tmp_path / "token").read_text().strip()


def stored_keys(folder, backup):
    with closing(Journal(shutil.copytree(backup, folder / "read"))) as journal:
        return decode(*list(journal.load(Shelf.KEYS))[-1]).value


@pytest.fixture
def keys(tmp_path, monkeypatch):
    """Of a backup from when the token was "old"."""
    monkeypatch.setattr(ended_tokens, "token_folder", lambda: tmp_path / "notes")
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    (keys := Keys()).apply(StoredKeys("users' key", given=[digest_of("old")]))
    return keys


def start(keys, token, *workers_tokens, is_restored=True):
    async def hang_up(channel, _):
        channel.close()

    async def main():
        with ExitStack() as stack:
            addresses = []
            for each in map(workers_token, workers_tokens):
                worker = await listen("127.0.0.1", 0, each, hang_up, max_connections=4)
                stack.callback(worker.close)
                addresses.append(f"127.0.0.1:{worker.port}")
            await ended_tokens.give_token(keys, token, "state", is_restored, addresses)

    with patch.object(ended_tokens, "ASKING_SECONDS", 60):
        asyncio.run(main())
    return keys.tokens


def test_a_token_that_only_the_backup_vouches_for_is_replaced(keys, monkeypatch, caplog):
    assert "old" not in start(keys, "old") and "has made a new one" in caplog.text
    assert start(keys, "old", is_restored=False) == start(keys, "old", "old") == ["old"]
    monkeypatch.setenv("SLACKWATER_TOKEN", "old")
    assert start(keys, "old") == ["old"]


def test_a_worker_that_missed_the_change_does_not_vouch_for_the_former_token(keys, monkeypatch):
    with pytest.raises(StartError, match="has been changed since"):
        start(keys, "old", "old", "new")
    monkeypatch.setenv("SLACKWATER_TOKEN", "newest")
    assert start(keys, "newest", "old", "new") == ["newest"]


@pytest.mark.parametrize("is_restored", [False, True], ids=["unmarked", "marked"])
@pytest.mark.parametrize("given", ["old", "between"])
def test_this_machine_remembers_every_token_that_has_ended(keys, given, is_restored):
    for ended, present in ("old", "between"), ("between", "new"):
        (later := Keys()).apply(replace(keys.stored, tokens=[present], ended=[digest_of(ended)]))
        ended_tokens.note_ended(later, "state")
    assert start(keys, given, is_restored=is_restored) == ["new"]
    (another := Keys()).apply(StoredKeys("another cluster's key"))
    assert start(another, given, is_restored=False) == [given]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/restore-believes-an-ended-token-that-it-is-given.md",
)
def test_an_ended_token_in_the_environment_stays_ended_with_no_witness(keys, monkeypatch):
    (later := Keys()).apply(replace(keys.stored, tokens=["new"], ended=[digest_of("old")]))
    ended_tokens.note_ended(later, "state")
    ended_tokens._path(keys, "state").unlink()  # as a reboot may
    monkeypatch.setenv("SLACKWATER_TOKEN", "old")
    assert "old" not in start(keys, "old")
