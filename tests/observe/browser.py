"""Loads a page in headless Chromium."""

import os
import shutil
import subprocess
import tempfile

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
QUIET = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-sync "
    "--disable-background-networking --disable-component-update --no-proxy-server "
    "--hide-scrollbars --enable-logging=stderr"
)


def browse(link, *flags):
    """Returns the finished process, whose stderr includes the page's console."""
    sandbox = ["--no-sandbox"] if os.geteuid() == 0 else []
    offline = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        command = [CHROMIUM, *QUIET.split(), *sandbox, offline, f"--user-data-dir={profile}"]
        return subprocess.run(
            [*command, "--virtual-time-budget=2500", *flags, link],
            capture_output=True,
            text=True,
            timeout=120,
            check=True,
        )
