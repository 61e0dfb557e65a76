"""Compiles the native libraries into the wheel. With no C compiler, pip fetches Zig's.

Other systems than Linux get a wheel without them, which is enough for a client.
"""

import platform
import re
import runpy
import shutil
import sys
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

OLDEST_GLIBC = 28  # 2.28, as in RHEL 8


class NativeLibraries(BuildHookInterface):
    def dependencies(self):
        return [] if shutil.which("cc") or sys.platform != "linux" else ["ziglang"]

    def initialize(self, version, build_data):
        if sys.platform != "linux":
            return
        build = runpy.run_path(str(Path(self.root, "src/slackwater/system/build.py")))
        machine, glibc = platform.machine(), OLDEST_GLIBC
        # With no target, Zig compiles for this machine's own CPU.
        zig = [sys.executable, "-m", "ziglang", "cc", f"--target={machine}-linux-gnu.2.{glibc}"]
        for earlier in build["NATIVE"].glob("*.so"):  # which another machine may have built
            earlier.unlink()
        for folder in filter(Path.is_dir, build["NATIVE"].iterdir()):
            built = build["library"](folder.name, build["CC"] if shutil.which("cc") else zig)
            build_data["artifacts"].append(built.relative_to(self.root).as_posix())
            glibc = max(glibc, glibc_needed(built.read_bytes()))
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-manylinux_2_{glibc}_{machine}"


def glibc_needed(library):
    """The newest version that it names. Some linkers pack relocations in a way that needs 2.36."""
    named = re.findall(rb"\0GLIBC_2\.(\d+)", library)
    return max([36 * (b"\0GLIBC_ABI_DT_RELR" in library), *map(int, named)])
