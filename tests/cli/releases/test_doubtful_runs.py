"""A run that an earlier release may have got wrong says so, and goes on only if the user accepts that."""

import shutil

import pytest
from earlier import ACCEPT, DATA, DOUBT, DOUBTFUL, files_of, manifest_of, stored


def says_it_in_one_line(done):
    return len(done.stderr.splitlines()) == 1 and DOUBT in done.stderr


@pytest.mark.parametrize("name", DOUBTFUL)
def test_it_goes_on_only_with_the_option_and_keeps_its_mark(lab, name):
    run = stored(lab, name)
    before, longer = files_of(run), ("--duration", 450, "--checkpoint-every", "auto")
    cause = lab.status()["earlier_results"]
    assert cause in lab.call("spikes", "run").stderr
    refusal = lab.call("resume", "run", *longer, expect=2).stderr
    assert cause in refusal and ACCEPT in refusal
    assert files_of(run) == before
    word = ["--accept-missing-disks"] * ("/host" in name)  # one disk of two
    assert cause in lab.call("resume", "run", *longer, ACCEPT, *word).stderr
    assert [each["earlier_results"] for each in (manifest_of(run), lab.report(), lab.status())] == [cause] * 3


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("0.2.1-jumps", "weights or edge files"),
        ("0.3.0/conductances", "iaf_cond_exp"),
        ("0.4.0/template", "plastic synapses"),
        ("0.4.0/depleted-branch", "plastic synapses"),
        ("0.4.0/cancelling", "onto iaf_psc_delta"),
        ("0.4.0/delay", "defaults"),
        ("0.4.0/nested/third", "branch"),
        ("0.5.0/edges", "edge file"),
        ("0.5.0/tiny-jumps-branch", "onto iaf_psc_delta"),
        ("0.5.1/from-doubtful", "plastic synapses"),
    ],
)
def test_all_its_branches_keep_the_mark(lab, name, cause):
    run = stored(lab, name)
    before = files_of(run)
    first = ("branch", "run", "--out", "first", "--duration", 450)
    assert cause in lab.call(*first, expect=2).stderr
    assert not (lab.path / "first").exists()
    lab.call(*first, ACCEPT)
    assert files_of(run) == before
    shutil.rmtree(run)
    assert cause in lab.call("branch", "first", "--out", "second", "--duration", 459).stderr
    shutil.rmtree(lab.path / "first")
    lab.call("resume", "second", "--duration", 468)
    assert cause in lab.report("second")["earlier_results"]
    assert says_it_in_one_line(lab.call("spikes", "second"))


@pytest.mark.parametrize("is_converted", [False, True])
def test_every_reader_says_so_in_one_line(lab, is_converted):
    model = stored(lab, "0.4.0/resampled") / "model/model.toml"
    if is_converted:
        lab.call("resume", "run", ACCEPT)
    lab.call("run", model, "--out", "new")
    for words in (
        ("spikes", "run"),
        ("traces", "run", "--recorder", "W"),
        ("weights", "run", "--synapse-type", "static_synapse"),
        ("plot", "run", "--output", "p.svg"),
        ("status", "run"),
        ("status", "run", "--json"),
    ):
        assert says_it_in_one_line(lab.call(*words)), words
    assert says_it_in_one_line(lab.call("compare", "new", "run", expect=None))
    layout = ("--processes", 2, "--threads", 1, "--duration", 1)
    assert DOUBT in lab.call("rehearse", model, *layout, "--rates-from", "run").stderr


@pytest.mark.parametrize("file", ["model/edges_0.csv", "run.json"])
def test_a_reader_says_so_if_damage_keeps_it_from_checking(lab, file):
    (stored(lab, "0.5.0/edges") / file).write_text("")
    done = lab.call("spikes", "run")
    assert done.stdout and "nothing shows that they are right" in done.stderr


@pytest.mark.parametrize("name", ["small-releases-branches", "right-branches"])
def test_the_verdict_on_a_branch_does_not_depend_on_its_origins_folders(lab, name):
    shutil.copytree(DATA / "release-0.4.0" / name, lab.path, dirs_exist_ok=True)
    with_origins = lab.call("resume", "third", "--duration", 70, expect=2).stderr
    shutil.rmtree(lab.path / "last")
    assert lab.call("resume", "third", "--duration", 70, expect=2).stderr == with_origins
    lab.call("resume", "third", "--duration", 70, ACCEPT)


def test_the_option_does_not_mark_a_safe_run(lab):
    stored(lab, "0.4.0/static")
    assert DOUBT not in lab.call("resume", "run", "--duration", 50, ACCEPT).stderr
    assert "earlier_results" not in lab.report()
