"""A model has the values that its calls gave, in whatever container they came and wherever it is saved."""

import re
import resource
import signal
from types import SimpleNamespace

import numpy as np
import pytest
import spikemux
from spikemux.program import as_options


def pair(weight, delay=1.0):
    model = spikemux.Model(1)
    model.add_population("E", 3, "iaf_psc_exp")
    model.add_edges(1, [2, 3], weight, delay)
    return model


def edges_in(file):
    edge_file = spikemux.Model.load(file).document["projection"][0]["file"]
    return np.loadtxt(edge_file, delimiter=",", skiprows=1)


def test_a_section_keeps_the_values_of_its_call(tmp_path):
    duration, times, weights = np.array(100.0), np.array([10.0]), np.array([1.0, 2.0])
    model = spikemux.Model(duration)
    params = {"V_m": spikemux.uniform(-70, -60), "I_e": [0]}
    for name in "silent", "driven":
        model.add_population(name, 1, "iaf_psc_exp", params=params)
        params["I_e"][0] += 500
        params["V_m"]["max"] -= 1
    model.add_population("P", 1, "parrot_neuron")
    model.add_edges([1, 2], 2, weights, 1)
    for _ in range(3):
        stimulus = model.add_stimulus("spike_generator", "P", spike_times=times, delay=1)
        times += 20
    duration *= 0
    weights *= 0
    stimulus["delay"] = 2  # The returned section is the model's own.
    run = spikemux.run(model, tmp_path / "run")
    assert [each["params"]["V_m"]["max"] for each in model.document["population"][:2]] == [-60, -61]
    assert len(run.spikes("silent")) == 0 < len(run.spikes("driven"))
    assert run.spikes("P").times_ms.tolist() == [11, 31, 52]
    assert run.weights("static_synapse")["weight"].tolist() == [1, 2]


def test_names_that_differ_only_behind_a_dot_keep_their_own_edges(tmp_path):
    files = {g: pair(g).save(tmp_path / f"net_g{g}") for g in (4.25, 4.5)}
    assert [edges_in(file)[0, 2] for file in files.values()] == list(files)


def test_a_save_spares_the_edges_that_another_model_file_names(tmp_path):
    first = pair(1).save(tmp_path / "model.toml")
    derived = spikemux.Model.load(first).save(tmp_path / "derived.toml")
    for _ in range(2):
        pair(2).save(first)
    assert (edges_in(derived)[0, 2], edges_in(first)[0, 2]) == (1, 2)
    assert len(list(tmp_path.iterdir())) == 4  # Equal edges are stored once.


@pytest.mark.parametrize("has_arrays", [True, False])
def test_a_model_that_is_saved_through_a_link_has_its_edges_under_both_names(has_arrays, tmp_path):
    file, link = pair(1).save(tmp_path / "models/model.toml"), tmp_path / "work/model.toml"
    link.parent.mkdir()
    link.symlink_to(file)
    model = pair(2) if has_arrays else spikemux.Model.load(pair(2).save(link.with_name("other.toml")))
    model.save(link)
    assert link.is_symlink()
    for name in (file, link):
        run = spikemux.run(name, name.with_name("run"))
        assert run.weights("static_synapse")["weight"].tolist() == [2, 2]


def test_loading_and_saving_through_a_link_keeps_the_real_models_edges(tmp_path):
    file, link = pair(2).save(tmp_path / "models/model.toml"), pair(1).save(tmp_path / "work/model.toml")
    link.unlink()
    link.symlink_to(file)
    with pytest.raises(spikemux.InputError, match="have one name"):
        spikemux.Model.load(link).save(link)
    link.with_name("model_edges_0.csv").unlink()
    spikemux.Model.load(link).save(link)
    assert edges_in(file)[0, 2] == edges_in(link)[0, 2] == 2


def test_a_save_through_one_link_leaves_another_its_own_edges(tmp_path):
    links = {weight: pair(weight).save(tmp_path / f"subject{weight}/model.toml") for weight in (1, 2)}
    for link in links.values():
        link.replace(tmp_path / "model.toml")
        link.symlink_to("../model.toml")
    spikemux.Model.load(links[1]).save(links[1])
    assert [edges_in(link)[0, 2] for link in links.values()] == [1, 2]


def test_a_save_through_a_link_without_edges_leaves_another_its_own(tmp_path):
    pair(1).save(tmp_path / "model.toml")
    own, plain = pair(2).save(tmp_path / "own/model.toml"), tmp_path / "plain/model.toml"
    own.unlink()
    plain.parent.mkdir()
    for link in (own, plain):
        link.symlink_to("../model.toml")
    spikemux.Model.load(plain).save(plain)
    assert [edges_in(link)[0, 2] for link in (plain, own)] == [1, 2]


def test_a_refused_save_leaves_the_earlier_model(tmp_path):
    file = pair(1).save(tmp_path / "model.toml")
    faulty = pair(9)
    faulty.add_stimulus("poisson_generator", "E", neurons={1, 2})
    with pytest.raises(spikemux.InputError, match="cannot hold"):
        faulty.save(file)
    assert edges_in(file)[0, 2] == 1


def test_a_save_without_room_leaves_the_earlier_model(tmp_path):
    file = pair(1).save(tmp_path / "model.toml")
    text = file.read_text()
    large = pair(1)
    large.add_stimulus("spike_generator", "E", spike_times=np.arange(1, 300_000))
    assert signal.getsignal(signal.SIGXFSZ) == signal.SIG_IGN
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            large.save(file)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert file.read_text() == text
    assert not list(tmp_path.glob("*.part"))


def column_of_pandas(values, dtype):
    return pytest.importorskip("pandas").Series(values, dtype=dtype)


@pytest.mark.parametrize(
    "container",
    [
        lambda values: values.astype(">f4"),
        lambda values: [values[0], 1.0],
        lambda values: np.array([values[0], 1.0], object),
        lambda values: column_of_pandas(values, "float32"),
        lambda values: column_of_pandas(values, "Float32"),
    ],
)
def test_a_float32_counts_as_it_prints_in_any_container(container, tmp_path):
    delays = container(np.array([0.35, 1], np.float32))
    model = pair(1, delays)
    model.add_stimulus("poisson_generator", "E", neurons=2, delay=delays)["weight"] = delays
    file = model.save(tmp_path / "model.toml")
    [stimulus] = spikemux.Model.load(file).document["stimulus"]
    assert stimulus["delay"] == stimulus["weight"] == edges_in(file)[:, 3].tolist() == [0.35, 1]


def array_with(**attributes):
    return np.array([2.0, 3.0]).view(type("Quantity", (np.ndarray,), attributes))


@pytest.mark.parametrize(
    "values",
    [
        array_with(dim=SimpleNamespace(is_dimensionless=False)),  # Brian 2
        array_with(unit="pA"),  # Astropy
        np.array([1, 2], "timedelta64[ns]"),
    ],
)
def test_no_unit_is_dropped(values, tmp_path):
    with pytest.raises(spikemux.InputError, match="plain number"):
        pair(values)
    model = pair(1)
    model.add_stimulus("spike_generator", "E")["spike_times"] = values
    with pytest.raises(spikemux.InputError, match="plain number"):
        model.save(tmp_path / "model.toml")


def test_brians_numbers_without_a_dimension_are_plain(tmp_path):
    weights = array_with(dim=SimpleNamespace(is_dimensionless=True), unit=1)
    assert edges_in(pair(weights).save(tmp_path / "model.toml"))[:, 2].tolist() == [2, 3]


def test_a_file_that_is_nested_too_deeply_is_bad_input(tmp_path):
    (file := tmp_path / "model.toml").write_text("a = " + "[" * 5000 + "]" * 5000)
    with pytest.raises(spikemux.InputError, match="model.toml"):
        spikemux.Model.load(file)


@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_numpys_print_options_change_no_digit(kind, tmp_path):
    def texts(folder):
        model = pair(kind(1 / 3))
        model.add_edges(1, 2, np.full(300, 1 / 3, kind), 1.0)
        model.add_stimulus("dc_generator", "E", amplitude=kind(1 / 3))
        model.save(folder / "model.toml")
        return [each.read_text() for each in sorted(folder.iterdir())], as_options({"rate": kind(1 / 3)})

    with np.printoptions(legacy="1.13", precision=2):
        with_options = texts(tmp_path / "legacy")
    assert with_options == texts(tmp_path / "plain")


def test_two_dots_behind_a_linked_folder_lead_where_they_do_for_the_program(tmp_path):
    pair(5).save(tmp_path / "store/model.toml")
    file = pair(1).save(tmp_path / "project/model.toml")
    (tmp_path / "store/v2").mkdir()
    file.with_name("data").symlink_to("../store/v2")
    file.write_text(file.read_text().replace("model_edges", "data/../model_edges"))
    assert edges_in(spikemux.Model.load(file).save(tmp_path / "copy.toml"))[0, 2] == 5


def test_a_relative_name_in_the_document_must_mean_one_file(tmp_path, monkeypatch):
    model = spikemux.Model.load(pair(5).save(tmp_path / "rat/intact.toml"))
    pair(0).save(tmp_path / "rat/lesion.toml")
    monkeypatch.chdir(pair(4).save(tmp_path / "mouse/lesion.toml").parent)
    model.document["projection"][0]["file"] = "lesion_edges_0.csv"
    with pytest.raises(spikemux.InputError, match="may be .*rat.* or .*mouse"):
        model.save("../rat/new.toml")
    monkeypatch.chdir(tmp_path)
    assert edges_in(model.save("new.toml"))[0, 2] == 0


@pytest.mark.parametrize("shape", [(2, 1), (1, 2), (2, 2), (3,), (0,)])
def test_edges_of_unlike_shapes_are_refused(shape):
    with pytest.raises(spikemux.InputError, match=re.escape(f"weight has the shape {shape}")):
        pair(np.ones(shape))


def test_edges_of_one_shape_are_paired_entry_by_entry(tmp_path):
    model = spikemux.Model(1)
    model.add_edges([[1], [2]], [[2], [3]], np.array([[5.0], [6.0]]), [1.5])
    assert edges_in(model.save(tmp_path / "m.toml")).tolist() == [[1, 2, 5, 1.5], [2, 3, 6, 1.5]]
