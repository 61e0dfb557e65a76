import pytest

from slackwater.task.process import s3_models


def test_only_the_first_session_is_spared_reading_them(monkeypatch):
    sessions, loaders = map(pytest.importorskip, ("botocore.session", "botocore.loaders"))
    monkeypatch.delenv("AWS_DATA_PATH", raising=False)
    monkeypatch.setattr(sessions, "create_loader", sessions.create_loader)  # to be put back
    kind = pytest.importorskip("aiobotocore.httpsession").AIOHTTPSession
    monkeypatch.setattr(kind, "_build_verify_context", kind._build_verify_context)
    s3_models.load_for_forks.__wrapped__()
    assert not kind(verify=False)._build_verify_context().check_hostname
    contexts = [kind()._build_verify_context() for _ in range(2)]
    assert contexts[0] is not contexts[1] and contexts[0].check_hostname
    assert contexts[0].cert_store_stats() == contexts[1].cert_store_stats()
    read, load = [], loaders.JSONFileLoader.load_file
    monkeypatch.setattr(
        loaders.JSONFileLoader, "load_file", lambda it, path: read.append(path) or load(it, path)
    )
    first = sessions.Session().get_service_data("s3")
    assert not any(path.endswith("service-2") for path in read)
    second = sessions.Session().get_service_data("s3")
    assert first == second and first is not second
