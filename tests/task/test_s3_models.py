import pytest

from slackwater.task.process import s3_models


@pytest.mark.parametrize("variable", ["", "AWS_CA_BUNDLE", "REQUESTS_CA_BUNDLE"])
def test_only_the_first_session_is_spared_reading_them(monkeypatch, variable):
    sessions, loaders = map(pytest.importorskip, ("botocore.session", "botocore.loaders"))
    monkeypatch.delenv("AWS_DATA_PATH", raising=False)
    bundle = pytest.importorskip("botocore.httpsession").where() if variable else True
    for name in "AWS_CA_BUNDLE", "REQUESTS_CA_BUNDLE":
        monkeypatch.setenv(name, bundle if name == variable else "")
    monkeypatch.setattr(sessions, "create_loader", sessions.create_loader)  # to be put back
    kind = pytest.importorskip("aiobotocore.httpsession").AIOHTTPSession
    monkeypatch.setattr(kind, "_build_ssl_contexts", kind._build_ssl_contexts)
    s3_models.load_for_forks.__wrapped__()
    assert not kind(verify=False)._build_ssl_contexts(None)[0].check_hostname
    usual, again = (kind(verify=bundle)._build_ssl_contexts(None)[0] for _ in range(2))
    assert usual is again and usual.check_hostname and usual.cert_store_stats()["x509_ca"]
    assert usual not in kind()._build_ssl_contexts("http://127.0.0.1:1")
    read, load = [], loaders.JSONFileLoader.load_file
    monkeypatch.setattr(
        loaders.JSONFileLoader, "load_file", lambda it, path: read.append(path) or load(it, path)
    )
    first = sessions.Session().get_service_data("s3")
    assert not any(path.endswith("service-2") for path in read)
    second = sessions.Session().get_service_data("s3")
    assert first == second and first is not second
