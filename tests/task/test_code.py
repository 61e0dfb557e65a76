"""A task imports the versions of uploaded files that it was submitted with."""

import zipfile
from contextlib import ExitStack

import pytest

from slackwater import Client, LocalCluster
from slackwater.core.worker.effects import Uninstall
from slackwater.core.worker.files import Files
from slackwater.protocol.slots import INSTALLED, Context, Identity
from slackwater.protocol.tasks import File

ANN, BOB, CAROL = 1, 2, 3


def test_a_task_sees_its_own_clients_version_or_else_the_newest():
    effects = []
    files = Files(effects.append)
    files.add(File("a.py", b"ann", 1, ANN))
    files.add(File("a.py", b"bob", 2, BOB))
    ann, bob = ((f"{each.folder}/a.py",) for each in effects)
    assert [files.code(2, who, who) for who in (ANN, BOB, CAROL)] == [ann, bob, (INSTALLED, *bob)]
    assert [files.code(newest, CAROL, CAROL) for newest in (0, 1)] == [(), (INSTALLED, *ann)]
    files.forget(1, running=[ann])
    assert len(effects) == 2
    files.forget(1, running=[])
    assert effects[2:] == [Uninstall(effects[0].folder)]


@pytest.fixture
def bytecode_elsewhere(monkeypatch, tmp_path_factory):
    monkeypatch.setenv("PYTHONPYCACHEPREFIX", str(tmp_path_factory.getbasetemp() / "bytecode"))
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)


@pytest.fixture
def run_with(bytecode_elsewhere, worker):
    texts = {"1/rates.py": "x = 1", "2/rates.py": "x = 2", "3/other.py": "", "4/data": "beside"}
    for path, text in texts.items():
        (worker.files / path).parent.mkdir()
        (worker.files / path).write_text(text)
    with zipfile.ZipFile(worker.files / "4/bundle.zip", "w") as archive:
        archive.writestr("zipped/__init__.py", "from rates import x")
    send = worker.send

    def run_with(function, *code):
        def send_with_code(message):
            if hasattr(message, "context"):
                message.context = Context(Identity(), code)
            send(message)

        worker.send = send_with_code
        return worker.run(function)

    return run_with


def test_modules_that_import_a_changed_one_change_with_it(run_with):
    def rate():
        return __import__("zipped").x

    assert [run_with(rate, f"{n}/rates.py", "4/bundle.zip") for n in (1, 2, 1)] == [1, 2, 1]
    assert isinstance(run_with(rate), ModuleNotFoundError)


def test_a_module_stays_imported_and_finds_later_files_beside_it(run_with):
    def count():
        import rates

        rates.x += 1
        return rates.x

    def read():
        with open(__import__("rates").__file__.replace("rates.py", "data")) as file:
            return file.read()

    assert run_with(count, "1/rates.py") == 2
    assert run_with(count, "1/rates.py", "3/other.py") == 3
    assert run_with(read, "1/rates.py", "4/data") == "beside"


def test_a_users_second_client_imports_that_users_version(tmp_path):
    def ask():
        return __import__("whose_upload").OWNER

    with LocalCluster(n_workers=1, memory_limit="256MiB") as cluster, ExitStack() as clients:
        for name in ("ann", "bob"):
            (path := tmp_path / "whose_upload.py").write_text(f"OWNER = {name!r}")
            clients.enter_context(Client(cluster, name=name)).upload_file(path)
        for name, owner in [("ann", "ann"), ("bob", "bob"), ("carol", "bob")]:
            with Client(cluster, name=name) as client:
                assert client.submit(ask).result(60) == owner


def test_an_upload_hides_an_installed_module_only_from_its_own_user(tmp_path, monkeypatch):
    def ask():
        return [__import__(name).OWNER for name in ("rates", "uses_rates", "fees")]

    (tmp_path / "up").mkdir()
    for name in ("rates", "fees"):
        (tmp_path / f"{name}.py").write_text("OWNER = 'installed'")
    (tmp_path / "uses_rates.py").write_text("from rates import OWNER")
    (tmp_path / "up/rates.py").write_text("OWNER = 'bob'")
    with zipfile.ZipFile(tmp_path / "up/bundle.zip", "w") as archive:
        archive.writestr("fees/__init__.py", "OWNER = 'bob'")
    monkeypatch.chdir(tmp_path)
    with (
        LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="256MiB") as cluster,
        Client(cluster, name="ann") as ann,
        Client(cluster, name="bob") as bob,
    ):
        bob.upload_file("up/rates.py")
        bob.upload_file("up/bundle.zip")
        assert bob.submit(ask, pure=False).result(60) == ["bob"] * 3
        for _ in range(2):
            assert ann.submit(ask, pure=False).result(60) == ["installed"] * 3
            assert bob.submit(ask, pure=False).result(60)[::2] == ["bob"] * 2
