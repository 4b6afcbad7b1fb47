"""The file that says how far a record is saved, when it is lost or is another run's."""

import contextlib
import shutil

import pytest
from gates import Gates, needs_gates
from lab import MODEL, ROOT, until


@needs_gates
@pytest.mark.parametrize("every", [20, "never"])
def test_a_mark_that_is_lost_at_the_end_is_written_anew(lab, monkeypatch, every):
    gates = Gates(lab, monkeypatch)
    with contextlib.ExitStack() as last_check:
        # An earlier save may read segments too, so that gate closes only with the last mark.
        with gates.closed("sync", "record/saved*.ended") as marking:
            words = (*lab.audit, "--duration", 30, "--processes", 2, "--checkpoint-every", every)
            run = lab.start("run", MODEL, "--out", "run", *words)
            marking()
            reached = last_check.enter_context(gates.closed("pread", "record/steps*.spikes"))
        reached()
        (mark,) = until(lambda: [*(lab.path / "run/record").glob("saved*.ended")], "the last mark")
        mark.unlink()
    assert run.end() == 0
    lab.check()


def test_a_record_whose_mark_has_no_content_does_not_pass_for_a_later_runs(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 60.2, "--seed", 77)
    (mark,) = (lab.path / "run/record").glob("saved*")
    mark.write_bytes(b"")
    lab.call("spikes", "run")
    shutil.rmtree(lab.path / "run/record")
    shutil.copytree(ROOT / "tests/data/release-0.2.1/saved/record", lab.path / "run/record")
    assert "another model" in lab.call("spikes", "run", expect=2).stderr
