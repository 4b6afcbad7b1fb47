"""Gives a command again and again, while one of its calls on files after the other fails.

Each time it must give the right answer, or stop with status 3 and name the error. On a sound disk, the same
command must then find every saved step, and give the right answer.
"""

import errno
import json
import os
import re
import shutil
import signal
from collections import Counter
from fnmatch import fnmatch
from pathlib import Path

from lab import MOCKS, until
from witnesses import copy_pointers, copy_records

READS = ("open", "stat", "read", "list")
RESULTS = ("state", "last_step", "record_digest", "sample_digest", "weights_digest", "earlier_results")
# Ids, epochs, and what a command adds when it is given again.
OF_EACH_TRY = {"run", "checksum", "revision", "begun"}


class Sweep:
    """All files that matter lie in `lab.path / "disk"`, which each try finds as it is now, like the witness.

    `words` are a reader's, unless they write the run in `folder`. With a `cluster`, its machines put their
    number for `{}`, and the fault is on the machine `faulty`. If a lone command ends well, the command
    `then` must too, and the answer is what that leaves.
    """

    def __init__(self, lab, *words, folder=None, cluster=None, faulty=0, then=()):
        self.lab, self.faulty, self.then = lab, faulty, then
        self.spell_of = "*"  # The calls that fail in a spell.
        self.unclear_stops = []
        self.disk, self.settings = lab.path / "disk", lab.path / "fault"
        self.commands = [
            [
                *(str(word).replace("{}", str(each)) for word in words),
                *(cluster.host_options(each) if cluster else ()),
            ]
            for each in (cluster.all if cluster else [0])
        ]
        self.folders = [folder.format(each) for each in range(len(self.commands))] if folder else []
        self.before = lab.path / "before"
        shutil.rmtree(self.before, ignore_errors=True)
        shutil.copytree(self.disk, self.before)
        self.witness_before = lab.path / "witness-before"
        shutil.rmtree(self.witness_before, ignore_errors=True)
        copy_records(lab.path, self.witness_before)
        copy_pointers(lab.path, self.witness_before)
        self.saved = self._saved_step()
        self.statuses, self.right, _ = self._give(self._arm("none", 1, 0, 0))
        # Drafts and epochs have other names each time.
        calls = re.sub(
            r"(?<=epoch)\d+|[0-9a-f]{12,}|\w+(?=\.part)", "*", (self.settings / "calls").read_text()
        )
        self.sites = [
            (site, nth + 1)
            for site, count in sorted(Counter(calls.splitlines()).items())
            for nth in range(count)
        ]
        self._put_back()

    def fail_each(self, *files, calls=READS, error=errno.EIO, spell=1, may_stop=True):
        """Those `calls` on the paths with these endings."""
        patterns = [f"{call} *{file}" for call in calls for file in files]
        sites = [site for site in self.sites if any(fnmatch(site[0], each) for each in patterns)]
        assert sum(self.fail(*site, error, spell, may_stop) for site in sites) > 0
        assert not self.unclear_stops, "\n".join(self.unclear_stops)

    def fail_drawn(self, draw, count):
        """With SPIKEMUX_ALL_CALLS set, it takes all calls."""
        count = len(self.sites) if os.environ.get("SPIKEMUX_ALL_CALLS") else min(count, len(self.sites))
        faults = [(errno.EIO, 1), (errno.ESTALE, 1), (errno.EIO, 3), (errno.ESTALE, 8), (errno.EIO, 40)]
        assert sum(self.fail(*site, *draw.choice(faults)) for site in draw.sample(self.sites, count)) > 0
        assert not self.unclear_stops, "\n".join(self.unclear_stops)

    def fail(self, site, nth, error, spell, may_stop=True):
        """False if the command did not come to that call this time."""
        statuses, answer, log = self._give(self._arm(site, nth, error, spell))
        what = (
            f"{errno.errorcode[error]} for {spell} calls from number {nth} of `{site}` gave {statuses}: {log}"
        )
        if statuses != self.statuses:
            assert may_stop and self._saved_step() >= self.saved, what
            again, later_answer, later_log = self._give({})
            answer = self.right if 2 in again else later_answer  # Only a refusal takes its options back.
            assert again == self.statuses, f"{what}; and then {again}: {later_log}"
        wrong = [key for key in answer | self.right if answer.get(key) != self.right.get(key)]
        assert not wrong, f"{wrong} differ after {what}"
        if self.folders and self.statuses[0] == 0:
            assert self.lab.report(self.folders[0])["first_step"] >= self.saved, what
        status = 1 if "cannot write disk/output" in log else 3  # An export is no file of a run.
        if statuses != self.statuses and not (status in statuses and os.strerror(error) in log):
            self.unclear_stops.append(what)  # They are told last, so that they hide no worse outcome.
        self._put_back()
        return (self.settings / "failed").exists()

    def _arm(self, site, nth, error, spell):
        shutil.rmtree(self.settings, ignore_errors=True)
        return arm(self.settings, self.disk, site, nth, error, spell, self.spell_of)

    def _put_back(self):
        if self.folders:
            shutil.rmtree(self.disk)
            shutil.copytree(self.before, self.disk)
            copy_records(self.witness_before, self.lab.path)
            for place in (self.lab.path, Path.home()):
                copy_pointers(self.witness_before, place)

    def _saved_step(self):
        marks = [mark for folder in self.folders for mark in (self.lab.path / folder).glob("record/saved*")]
        return max(
            (int(re.match(r"saved(\d+)", mark.name)[1]) for mark in marks if mark.suffix != ".tmp"), default=0
        )

    def _give(self, fault):
        """The statuses, the answer and the messages."""
        if len(self.commands) == 1:
            done = self.lab.call(*self.commands[0], expect=None, env=os.environ | fault)
            if self.then and done.returncode == 0:
                self.lab.call(*self.then)
            return [done.returncode], self._results() | {"output": done.stdout}, done.stderr
        commands = [
            self.lab.start(*words, env=os.environ | (fault if each == self.faulty else {}))
            for each, words in enumerate(self.commands)
        ]
        until(lambda: any(each.process.poll() is not None for each in commands), "an end")
        if any(each.process.poll() for each in commands):  # The others would wait for it to come back.
            for each in commands:
                each.process.send_signal(signal.SIGKILL)
        return [each.end() for each in commands], self._results(), "".join(each.log for each in commands)

    def _results(self):
        results = {
            file.name: (file.stat().st_mode, file.read_bytes()) for file in self.disk.glob("output.???")
        }
        for name in self.folders:
            folder = self.lab.path / name
            manifest = (folder / "run.json").read_text() if (folder / "run.json").exists() else ""
            for file in folder.glob("model/*"):
                if file.name == "changes.log" or f'"{file.name}"' in manifest:
                    results[f"{name}/{file.name}"] = file.read_bytes()
            for file in folder.glob("*.json"):
                values = json.loads(file.read_text())
                if file.name == "report.json":
                    results |= {f"{name}/report {key}": values.get(key) for key in RESULTS}
                elif not file.name.startswith("generation"):
                    results |= {f"{name}/{file.name} {key}": values[key] for key in {*values} - OF_EACH_TRY}
        return results


def arm(settings, under, site, nth=1, error=errno.EIO, spell=1, spell_of="*"):
    """Describes a fault of mocks/failing_calls.cpp in a new folder, and gives the variables for it."""
    settings.mkdir()
    (settings / "counts").write_bytes(bytes(8))
    for name, value in {
        "under": under.resolve(),
        "site": site,
        "nth": nth,
        "error": error,
        "spell": spell,
        "spell-of": spell_of,
    }.items():
        (settings / name).symlink_to(str(value))
    return {"LD_PRELOAD": str(MOCKS / "libfailing_calls.so"), "MOCK_FAILING_CALLS": str(settings)}
