"""Runs of release 0.10.0 with models in NESTML that it misread, or that are refused today."""

import re
import tarfile
import tomllib

import pytest
from earlier import ACCEPT, DATA, DOUBT


@pytest.fixture
def runs(lab):
    with tarfile.open(DATA / "nestml-0.10.0" / "runs.tar.xz") as archive:
        archive.extractall(lab.path)
    return lab


def samples(lab, run):
    return [
        float(row.split(",")[-1]) for row in lab.call("traces", run, "--recorder", "meter").stdout.split()[1:]
    ]


def test_a_text_that_is_refused_today_opens_but_does_not_go_on(runs):
    assert samples(runs, "chain") == [1, 1]
    assert len(runs.call("weights", "release", "--synapse-type", "own").stdout.splitlines()) == 2
    for run, cause in {"chain": "a chain of comparisons", "release": "overwrites it unread"}.items():
        assert "guessed at the meaning" in "".join(
            vars(runs.call("status", run))[each] for each in ("stdout", "stderr")
        )
        assert cause in runs.call("resume", run, "--duration", 4, ACCEPT, expect=2).stderr


@pytest.mark.parametrize(
    ("run", "reason"),
    [
        ("remainder", "misread its NESTML text"),
        ("draw", "misread its NESTML text"),
        ("poisson", "drew nothing"),
        ("noise", "ignored its population's name and stream"),
        ("bounds", "missed the bounds"),
    ],
)
def test_a_misread_run_needs_acceptance(runs, run, reason):
    assert reason in runs.call("resume", run, "--duration", 4, expect=2).stderr
    runs.call("resume", run, "--duration", 4, ACCEPT)


def test_a_run_with_a_short_array_goes_on_with_the_texts_defaults(runs):
    assert samples(runs, "array") == [100, 100]
    assert "a short array" in runs.call("resume", "array", "--duration", 3, expect=2).stderr
    runs.call("branch", "array", "--out", "branch", "--duration", 3, ACCEPT)
    runs.call("resume", "array", "--duration", 3, ACCEPT)
    runs.call("resume", "array", "--duration", 4)
    assert (samples(runs, "array"), samples(runs, "branch")) == ([100, 100, 5, 5], [100, 100, 5])


def test_a_run_that_no_mistake_touches_keeps_its_noise(runs):
    assert DOUBT not in runs.call("resume", "plain", "--duration", 4).stderr
    runs.call("verify", "plain")


@pytest.mark.parametrize("run", ["from_zero", "either_sign"])
def test_a_run_whose_ceiling_was_not_seen_goes_on_exactly(runs, run):
    runs.call("weights", run, "--synapse-type", "own")
    runs.call("reference", f"{run}/model/model.toml", "--out", "whole", "--duration", 400)
    runs.call("resume", run, "--duration", 400)
    runs.call("compare", run, "whole")


@pytest.mark.parametrize("name", ["other", "missing"])
def test_another_file_in_a_copy_does_not_run_the_old_text(runs, name):
    (runs.path / "other.nestml").write_text("model cell:\n state:\n  x real = 7\n")
    stored = (runs.path / "plain/model/model.toml").read_text()
    (runs.path / "copy.toml").write_text(re.sub(r"(file = .)cell", rf"\1{name}", stored))
    for command in ("run", "copy.toml"), ("reference", "copy.toml"):
        assert f"not in its file '{name}.nestml'" in runs.call(*command, "--out", "edited", expect=2).stderr
    runs.call("branch", "plain", "--model", "copy.toml", "--out", "edited", "--duration", 4, expect=2)


def test_a_copy_runs_if_it_is_unedited_or_its_text_is_beyond_doubt(runs):
    stored = (runs.path / "plain/model/model.toml").read_text()
    edited = stored.replace("size = 1", "size = 2")
    for name, text in {"same": stored, "fileless": re.sub(r"file = .cell.nestml.,?", "", edited)}.items():
        (runs.path / f"{name}.toml").write_text(text)
        runs.call("run", f"{name}.toml", "--out", name)
    (runs.path / "cell.nestml").write_text(tomllib.loads(stored)["population"][0]["model"]["text"])
    (runs.path / "confirmed.toml").write_text(edited)
    runs.call("run", "confirmed.toml", "--out", "confirmed")
