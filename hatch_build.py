"""Compiles the native libraries into the wheel. With no C compiler, pip fetches Zig's."""

import runpy
import shutil
import sys
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class NativeLibraries(BuildHookInterface):
    def dependencies(self):
        return [] if shutil.which("cc") else ["ziglang"]

    def initialize(self, version, build_data):
        build = runpy.run_path(str(Path(self.root, "src/slackwater/system/build.py")))
        compiler = ["cc"] if shutil.which("cc") else [sys.executable, "-m", "ziglang", "cc"]
        for folder in filter(Path.is_dir, build["NATIVE"].iterdir()):
            built = build["library"](folder.name, compiler)
            build_data["artifacts"].append(built.relative_to(self.root).as_posix())
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
