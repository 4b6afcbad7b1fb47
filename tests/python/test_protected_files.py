"""Nothing that the package writes takes the place of a run's own file, an edge file or the script."""

import os
from contextlib import redirect_stdout

import pytest
import spikemux
from script_commands import run_text

SCRIPT = "import nest\nnest.Create('iaf_psc_exp')\nnest.Simulate(1)\n"


def test_exports_and_saves_spare_a_run(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run", progress=False)
    file = tmp_path / "run/model/model.toml"
    before = file.read_bytes()
    (tmp_path / "link.svg").symlink_to(file)
    for write in (network.save, run.plot, lambda name: run.export(name, "text")):
        with pytest.raises(spikemux.InputError, match="a run keeps its own files there"):
            write(tmp_path / "link.svg")
    result = run_text(SCRIPT, "--write-model", file, folder=tmp_path)
    assert result.returncode == 2 and "a run keeps its own files there" in result.stderr
    assert file.read_bytes() == before


def test_a_save_takes_no_name_that_a_run_may_yet_use(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run", progress=False).folder
    before = set(run.rglob("*"))
    for name in ("model/origin.toml", "model/new/a.toml", "checkpoints/a.toml", "record/a", "machine-0.json"):
        with pytest.raises(spikemux.InputError, match="a run keeps its own files there"):
            network.save(run / name)
    assert set(run.rglob("*")) == before
    network.save(run / "variant.toml")


def test_a_save_gives_a_name_only_to_what_is_on_the_disk(network, tmp_path, monkeypatch):
    calls, fsync, replace = [], os.fsync, os.replace

    def noting_fsync(descriptor):
        calls.append(("sync", os.fstat(descriptor).st_ino))
        fsync(descriptor)

    def noting_replace(draft, file):
        calls.append(("name", os.stat(draft).st_ino))
        replace(draft, file)

    monkeypatch.setattr(os, "fsync", noting_fsync)
    monkeypatch.setattr(os, "replace", noting_replace)
    network.add_edges(1, 2, 3.0, 1.0)
    network.save(tmp_path / "m.toml")
    later_calls = iter(calls)
    for file in (tmp_path / "m_edges_0.csv", tmp_path / "m.toml"):
        for verb, path in (("sync", file), ("name", file), ("sync", tmp_path)):
            assert (verb, path.stat().st_ino) in later_calls


def test_a_further_model_replaces_only_an_unchanged_one_of_its_kind(tmp_path):
    def write(current):
        text = SCRIPT + f"nest.GetNodes().I_e = {current}\nnest.Simulate(1)"
        return run_text(text, "--write-model", "m.toml", folder=tmp_path)

    further = tmp_path / "m-2.toml"
    for current in (123.0, 456.0):
        assert write(current).returncode == 0 and str(current) in further.read_text()
    for own in (further.read_text().replace("456.0", "457.0"), "# My second model.\n"):
        further.write_text(own)
        result = write(789.0)
        assert (result.returncode, "m-2.toml" in result.stderr, further.read_text()) == (2, True, own)


def test_a_save_spares_the_models_edge_file(network, tmp_path):
    edges, text = tmp_path / "edges.csv", "source,target,weight,delay\n1,2,3,1\n"
    edges.write_text(text)
    network.add_edge_file(edges)
    with pytest.raises(spikemux.InputError, match="an edge file of the model"):
        network.save(edges)
    assert edges.read_text() == text


@pytest.mark.parametrize(
    ("name", "link"), [("script.py", "unused"), ("m.toml", "m.toml"), ("m.toml", "m-2.toml")]
)
def test_a_written_model_spares_the_script(tmp_path, name, link):
    (tmp_path / link).symlink_to("script.py")
    result = run_text(SCRIPT, "--write-model", name, folder=tmp_path)
    assert result.returncode == 2 and "would replace the script" in result.stderr
    assert (tmp_path / "script.py").read_text() == SCRIPT


def test_a_script_refuses_a_short_secret_before_it_runs(tmp_path):
    (tmp_path / "secret").write_text("short")
    options = ("--hosts", "127.0.0.1:1,127.0.0.1:2", "--host-index", "1", "--secret-file", "secret")
    result = run_text("print('ran')", *options, "--timeout", "1", folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "") and "too short" in result.stderr


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_save_to_a_redirected_stream_keeps_its_other_text(mode, network, tmp_path):
    with open(tmp_path / "log", mode) as log:
        (tmp_path / "stdout").symlink_to(f"/dev/fd/{log.fileno()}")
        print("before", file=log, flush=True)
        network.save(tmp_path / "stdout")
        print("after", file=log)
    text = network.save(tmp_path / "model.toml").read_text()
    assert (tmp_path / "log").read_text() == f"before\n{text}after\n"


def test_a_save_to_standard_output_follows_what_was_printed(network, tmp_path):
    with open(tmp_path / "log", "w") as log, redirect_stdout(log):
        print("before")
        network.save(f"/dev/fd/{log.fileno()}")
    assert (tmp_path / "log").read_text().startswith("before\n")
