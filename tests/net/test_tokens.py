import pytest

from slackwater.net import tokens
from slackwater.net.tokens import find_token, new_token, published_token


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    monkeypatch.setattr(tokens, "token_path", lambda port: tmp_path / "tokens" / str(port))
    return tmp_path / "tokens"


def test_a_published_token_is_private_and_found_by_port(folder):
    with published_token(1, token := new_token()):
        assert find_token(1) == token != new_token()
        assert find_token(2) is None
        assert (folder / "1").stat().st_mode & 0o777 == 0o600
    assert list(folder.iterdir()) == []


def test_the_environment_comes_first(monkeypatch):
    monkeypatch.setenv("SLACKWATER_TOKEN", " pasted\n")
    with published_token(1, "published"):
        assert find_token(1) == "pasted"


def test_a_later_schedulers_token_is_left_in_place(folder):
    with published_token(1, "earlier"):
        (folder / "1").write_text("later")
    assert find_token(1) == "later"


def test_a_folder_that_others_can_use_is_not_trusted(folder):
    folder.mkdir()
    folder.chmod(0o777)
    (folder / "1").write_text("planted")
    assert find_token(1) is None
    with pytest.raises(PermissionError, match="only this user"), published_token(1, "token"):
        pass
