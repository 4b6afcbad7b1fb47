"""Run clang-tidy on the named files, except those whose whole input has passed it before.

A pass is stored under a digest of all that can change the verdict: clang-tidy, its settings, the compile
command, the preprocessor's output, and every file that the preprocessor reads, comments included. The digest
leaves out where the checkout lies. Findings are never stored.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "spikemux/clang-tidy"
KEPT_S = 30 * 24 * 3600
LINE_MARKER = re.compile(rb'^# \d+ "([^<"][^"]*)"', re.MULTILINE)
COUNT_OF_HIDDEN = re.compile(r"^\d+ warnings? generated\.\n", re.MULTILINE)


class Tidy:
    def __init__(self, build: Path) -> None:
        self.program = Path(shutil.which("clang-tidy") or sys.exit("clang-tidy is not on the PATH")).resolve()
        self.words = [str(self.program), "--quiet", "-p", str(build)]
        self.commands = defaultdict(list)
        for entry in json.loads((build / "compile_commands.json").read_text()):
            self.commands[Path(entry["file"])].append(entry)

    @functools.cached_property
    def tools_digest(self) -> bytes:
        return hashlib.sha256(self.program.read_bytes() + Path(__file__).read_bytes()).digest()

    def digest(self, file: Path) -> str | None:
        """None if the input is unknown, as for a file that the build leaves out."""
        compiler = self.program.with_name("clang++")  # It finds the same headers.
        if file not in self.commands or not compiler.exists():
            return None
        parts = [self.tools_digest, subprocess.check_output([*self.words, "--dump-config", file])]
        folders: set[Path] = set()
        for entry in self.commands[file]:
            words = [str(compiler), *shlex.split(entry["command"])[1:], "-D__clang_analyzer__", "-E", "-o-"]
            done = subprocess.run(words, cwd=entry["directory"], capture_output=True, check=False)
            if done.returncode != 0:
                return None
            names = dict.fromkeys(LINE_MARKER.findall(done.stdout))
            read = [Path(entry["directory"], os.fsdecode(name)) for name in names]
            parts += [without_root(os.fsencode(entry["command"])), without_root(done.stdout)]
            parts += map(Path.read_bytes, read)
            folders.update(path.parent for path in read)
        # The rules for names come from the folder of each header.
        settings = {each / ".clang-tidy" for folder in folders for each in (folder, *folder.parents)}
        parts += sorted(path.read_bytes() for path in settings if path.exists())
        return hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts)).hexdigest()

    def check(self, file: Path) -> str:
        """Prints the findings, and gives the outcome."""
        digest = self.digest(file)
        if digest and (CACHE / digest).exists():
            (CACHE / digest).touch()
            return "unchanged"
        done = subprocess.run([*self.words, file], capture_output=True, text=True, check=False)
        findings = COUNT_OF_HIDDEN.sub("", done.stdout + done.stderr)
        print(findings, end="", flush=True)
        if done.returncode != 0:
            return "failed"
        if digest and not findings and digest == self.digest(file):  # or it was edited meanwhile
            (CACHE / digest).touch()
        return "passed"


def without_root(text: bytes) -> bytes:
    return text.replace(os.fsencode(Path.cwd()), b"/\0")


def forget_old_passes() -> None:
    for entry in CACHE.iterdir():
        if entry.stat().st_mtime < time.time() - KEPT_S:
            entry.unlink(missing_ok=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help="the folder with compile_commands.json")
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("files", type=Path, nargs="+")
    settings = parser.parse_args()
    CACHE.mkdir(parents=True, exist_ok=True)
    forget_old_passes()
    # The largest first, so that none is left to run alone at the end.
    files = sorted((file.resolve() for file in settings.files), key=lambda file: -file.stat().st_size)
    with ThreadPoolExecutor(settings.jobs) as pool:
        outcomes = list(pool.map(Tidy(settings.build).check, files))
    print(", ".join(f"{outcomes.count(each)} files {each}" for each in ("unchanged", "passed", "failed")))
    return int("failed" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
