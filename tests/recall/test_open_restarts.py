"""Restarted scripts that still lose or repeat something."""

import os
import socket
import threading

import pytest

from .test_mixed_runs import shared_fleet, succeeds  # noqa: F401


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@bug("plugin-clears-before-it-is-judged")
def test_a_plugin_that_clears_is_refused_in_time(succeeds, tmp_path):  # noqa: F811
    succeeds(
        "client.run((FOLDER / 'rows').write_text, 'head ')",
        "with dask.annotate(once=True):",
        "    client.submit(append, FOLDER / 'rows', 'row').result()",
        "lose()",
    )
    assert (tmp_path / "rows").read_text() == "head row "


@bug("ended-script-runs-again")
def test_a_script_that_has_ended_does_not_run_again(succeeds, tmp_path):  # noqa: F811
    succeeds("__import__('atexit').register(lose)", "append(FOLDER / 'nights', 'done')")
    assert (tmp_path / "nights").read_text() == "done "


@bug("resumed-script-counts-what-is-left")
def test_a_task_for_each_item_that_a_file_counts(succeeds, tmp_path):  # noqa: F811
    (tmp_path / "left").write_text("4")
    is_done = succeeds(
        "left = FOLDER / 'left'",
        "for at in range(int(left.read_text())):",
        "    take = lambda: left.write_text(str(int(left.read_text()) - 1))",
        "    client.submit(take, pure=False).result()",
        "    if at == 1:",
        "        lose()",
    )
    assert not is_done or (tmp_path / "left").read_text() == "0"


@bug("starting-over-repeats-a-random-name")
def test_a_file_with_a_random_name_is_written_once(succeeds, tmp_path):  # noqa: F811
    (tmp_path / "parts").mkdir()
    succeeds(
        "(FOLDER / 'total').write_text('')",
        "def write():",
        "    (FOLDER / 'parts' / os.urandom(8).hex()).write_text('row')",
        "    (FOLDER / 'total').write_text('1')",
        "client.submit(write).result()",
        "lose()",
    )
    assert len(os.listdir(tmp_path / "parts")) == 1


@bug("scripts-other-connections-are-unseen")
def test_a_script_that_clears_over_a_unix_socket(succeeds, tmp_path):  # noqa: F811
    def serve():
        while (command := server.recv(99)) != b"end":
            rows[:] = [] if command == b"clear" else [*rows, command]

    rows, address = [], f"\0rows {os.getpid()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as server:
        server.bind(address)
        (serving := threading.Thread(target=serve, daemon=True)).start()
        is_done = succeeds(
            "def send(command):",
            "    import socket",
            "    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as link:",
            f"        link.sendto(command, {address!r})",
            "send(b'clear')",
            "client.submit(send, b'fill').result()",
            "lose()",
        )
        server.sendto(b"end", address)
        serving.join()
    assert rows == [b"fill"] or not is_done
