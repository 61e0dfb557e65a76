import pytest

from slackwater.task.process import s3_models


def test_only_the_first_session_is_spared_reading_them(monkeypatch):
    sessions, loaders = map(pytest.importorskip, ("botocore.session", "botocore.loaders"))
    monkeypatch.delenv("AWS_DATA_PATH", raising=False)
    monkeypatch.setattr(sessions, "create_loader", sessions.create_loader)  # to be put back
    s3_models.load_for_forks.__wrapped__()
    read, load = [], loaders.JSONFileLoader.load_file
    monkeypatch.setattr(
        loaders.JSONFileLoader, "load_file", lambda it, path: read.append(path) or load(it, path)
    )
    first = sessions.Session().get_service_data("s3")
    assert not any(path.endswith("service-2") for path in read)
    second = sessions.Session().get_service_data("s3")
    assert first == second and first is not second
