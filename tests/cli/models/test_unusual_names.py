"""A name may be any text without control characters."""

from xml.etree import ElementTree


def write_model(lab, *names):
    sections = [f'[[population]]\nname = "{name}"\nsize = 1\nmodel = "iaf_psc_exp"\n' for name in names]
    (lab.path / "m.toml").write_text("simulation.duration_ms = 20\n" + "".join(sections))


def test_set_finds_a_name_with_an_equals_sign(lab):
    write_model(lab, "g", "g=4", "g=4.5")
    lab.call("run", "m.toml", "--out", "run", "--set", "population.g=4.5.params.I_e = 500")
    assert lab.call("spikes", "run").stdout.split()[::2] == ["3"]


def test_a_plot_shows_a_name_with_noncharacters(lab):
    write_model(lab, r"a\uFFFFb\uFDD0c\U0001FFFEd\uFFFCe")
    lab.call("run", "m.toml", "--out", "run")
    lab.call("plot", "run", "--output", "p.svg")
    assert "a\ufffdb\ufffdc\ufffdd\ufffce" in ElementTree.parse(lab.path / "p.svg").getroot().itertext()
