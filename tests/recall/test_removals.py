"""What a script removes must be made again in its next run, whenever it is lost."""

import socket

import pytest

from .test_restarts import STARTS_OVER, UNCLEARED, night, shared_fleet  # noqa: F401


def test_files_that_go_just_before_the_loss_are_written_again(night, tmp_path):  # noqa: F811
    night(
        """
        import contextlib, threading

        def stop_driver():
            os.kill(driver := os.getppid(), signal.SIGSTOP)
            for thread in pathlib.Path(f"/proc/{driver}/task").iterdir():
                with contextlib.suppress(OSError):  # it has ended
                    while "State:\\tT" not in (thread / "status").read_text():
                        os.sched_yield()

        def move():
            for each in FOLDER.glob("draft"):
                each.rename(FOLDER / f"result{RUN}")

        client.submit(append, FOLDER / "draft", "row").result()
        if RUN == 1:
            stop_driver()  # as if its worker were cut off
        (mover := threading.Thread(target=move)).start()
        mover.join(1 if RUN == 1 else None)  # one that waits for the scheduler never ends
        lose()
        """
    )
    assert (tmp_path / "result2").read_text() == "row "
    assert not (tmp_path / "result1").exists()


REMOVALS = {
    "python": "part.unlink()",
    "program": "subprocess.run(['rm', part], check=True)",
    "own variables": "subprocess.run(['rm', part], env=dict(PATH=os.environ['PATH']), check=True)",
    "client's loop": "client.link._loop.call_soon_threadsafe(lambda: (part.unlink(), lose())); "
    "signal.pause()",
    "s3": "from botocore.session import Session; "
    "s3 = Session().create_client('s3', 'x', None, False, None, 'http://127.0.0.1:1', 'x', 'x'); "
    "s3.meta.events.register('before-send', lambda **_: lose()); "
    "s3.delete_object(Bucket='lake', Key='second')",
    "emptied": "part.write_text('')",
    "stream": "import ctypes; ctypes.CDLL(None).fopen(bytes(part), b'r+')",
    "folder": "FOLDER.joinpath('out').rename(FOLDER / 'old')",
    "dataset": "client.unpublish_dataset('second')",
    "request": "import http.client; link = http.client.HTTPConnection('127.0.0.1', 1); "
    "link.putrequest('DELETE', '/parts')",
}


@pytest.mark.parametrize("removal", REMOVALS.values(), ids=REMOVALS)
def test_a_removal_is_on_record_before_it_happens(night, removal):  # noqa: F811
    if "botocore" in removal:
        pytest.importorskip("botocore")
    runs = night(
        f"""
        import subprocess, slackwater.system.writes

        def write(name):
            (FOLDER / "out").mkdir(exist_ok=True)
            (FOLDER / "out" / name).write_text("row")
            ran(name)
            slackwater.system.writes.note_changed("the service at 127.0.0.1")
            slackwater.get_client().publish_dataset(**{{name: 1}}, override=True)
            slackwater.system.writes.note_changed(f"lake/{{name}}")  # as an upload does
            return FOLDER / "out" / name

        repeatable(write, "first")
        part = repeatable(write, "second")
        if RUN == 1:
            {removal}
        lose()
        """,
        says=STARTS_OVER,
    )
    assert runs == ["first", "first", "second", "second"]


def test_so_is_that_of_its_own_file_which_a_task_has_filled(night, tmp_path):  # noqa: F811
    night(
        """
        def fill():
            slackwater.Event(str(FOLDER)).wait()
            append(FOLDER / "draft", "row")

        if RUN == 1:
            (FOLDER / "draft").write_text("head ")
        filled = client.submit(fill)
        (FOLDER / "other").write_text("while it runs")
        slackwater.Event(str(FOLDER)).set()
        filled.result()
        (FOLDER / "draft").replace(FOLDER / "result")
        lose()
        """,
        status=125,
        says=UNCLEARED,
    )
    assert (tmp_path / "result").read_text() == "head row "


UNCLEAR = {
    "program": "subprocess.run([sys.executable, '-c', CONNECT])",
    "request": "HTTPConnection('127.0.0.1', 1).putrequest('POST', '/')",
    "httpx": "__import__('httpcore').Request('POST', 'http://127.0.0.1:1')",
    "native": "ctypes.CDLL(None).connect(socket.socket().detach(), b'\\2' + bytes(15), 16)",
    "append": "append(FOLDER / 'rows', 'end')",
    "queue": "slackwater.Queue(str(FOLDER)).get()",
}


@pytest.mark.parametrize("change", UNCLEAR.values(), ids=UNCLEAR)
def test_a_change_that_may_clear_nothing_is_no_cause_to_add_rows_again(night, change):  # noqa: F811
    if "httpcore" in change:
        pytest.importorskip("httpcore")
    runs = night(
        f"""
        import ctypes, socket, subprocess
        from http.client import HTTPConnection

        CONNECT = "import socket; socket.socket().connect_ex(('127.0.0.1', 1))"

        def write():
            ran("write")
            append(FOLDER / "rows", "row")
            HTTPConnection("127.0.0.1", 1).putrequest("POST", "/")
            slackwater.Queue(str(FOLDER)).put(1)

        client.submit(write).result()
        {change}
        lose()
        """,
        status=125,
        says="repeat the task write",
    )
    assert runs == ["write"]


def test_nor_is_one_to_another_folder_variable_or_service(night):  # noqa: F811
    runs = night(
        """
        from http.client import HTTPConnection

        def write():
            ran("write")
            append(FOLDER / "rows", "row")
            slackwater.Variable("latest").set(1)
            HTTPConnection("127.0.0.1", 1).putrequest("POST", "/")

        client.submit(write).result()
        (FOLDER / "scratch").mkdir(), (FOLDER / "scratch").rename(FOLDER / f"old{RUN}")
        slackwater.Variable("done").set(True)
        HTTPConnection("127.0.0.2", 1).putrequest("POST", "/")
        lose()
        """
    )
    assert runs == ["write"]


def test_a_table_that_the_script_clears_over_a_bare_socket_is_never_left_empty(night):  # noqa: F811
    with socket.create_server(("127.0.0.1", 0)) as server:
        runs = night(
            f"""
            import socket

            def send(command):
                with socket.create_connection({server.getsockname()}) as link:
                    link.sendall(command.encode())
                ran(command)

            send("clear")
            client.submit(send, "fill").result()
            lose()
            """,
            status=125,
            says="repeat the task send",
        )
    assert runs == ["clear", "fill"]
