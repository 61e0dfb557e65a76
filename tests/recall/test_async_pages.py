"""A script that only reads pages resumes, whichever client it reads them with."""

import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest

from .test_restarts import night, shared_fleet  # noqa: F401


def test_a_script_that_only_gets_pages_through_async_httpx_resumes(night, tmp_path):  # noqa: F811
    pytest.importorskip("httpx")
    (tmp_path / "page").write_text("1")
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            night(
                f"""
                def get(_):
                    import asyncio, httpx
                    url = "http://127.0.0.1:{server.server_port}/page"
                    return asyncio.run(httpx.AsyncClient().get(url)).text

                assert client.submit(get, get(0)).result() == "1"
                lose()
                """
            )
        finally:
            server.shutdown()
