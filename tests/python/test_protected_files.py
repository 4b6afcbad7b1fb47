"""Nothing that the package writes takes the place of a run's own file, an edge file or the script."""

import pytest
import spikemux
from test_nest_scripts import run_text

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
