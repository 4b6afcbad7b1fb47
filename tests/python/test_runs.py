from pathlib import Path

import numpy as np
import pytest
import spikemux

CASES = Path(__file__).parents[1] / "data" / "nest-cases"


def test_a_described_model_runs_on_several_processes_and_equals_the_reference(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run", processes=3, threads=2, audit=True)
    reference = spikemux.reference(network, tmp_path / "reference", audit=True)
    assert spikemux.compare(run, reference)
    assert run.report()["delivery_digest"] == reference.report()["delivery_digest"]
    assert len(run.spikes()) == run.report()["spikes"] > 100
    assert run.status().state == "finished"

    other = spikemux.run(network, tmp_path / "other", set={"population.I.params.I_e": np.float64(500)})
    assert not spikemux.compare(run, other)
    assert "differ at spike" in spikemux.compare(run, other).summary


def test_shares_and_evict_after_reach_the_run_and_its_resume(network: spikemux.Model, tmp_path: Path) -> None:
    shares = np.array([1.0, 3.0])
    run = spikemux.run(network, tmp_path / "run", duration=100, processes=2, shares=shares, evict_after=2.5)
    assert list(map(float, run.report()["shares"].split(","))) == pytest.approx([0.5, 1.5], abs=0.02)
    assert run.report()["options"]["evict-after"] == "2.5"
    spikemux.resume(run, duration=200, shares="equal", evict_after="never")
    assert (run.report()["shares"], run.report()["options"]["evict-after"]) == ("1.00,1.00", "never")
    assert spikemux.compare(run, spikemux.reference(network, tmp_path / "reference"))
    with pytest.raises(spikemux.InputError, match="each of the 2 processes"):
        spikemux.resume(run, shares=[1, 2, 3])
    with pytest.raises(spikemux.InputError, match="--evict-after"):
        spikemux.resume(run, evict_after=-1)


def test_a_branch_with_a_later_stimulus_equals_a_run_from_the_start(network, tmp_path):
    warm = spikemux.run(network, tmp_path / "warm", duration=50)
    same = spikemux.branch(warm, tmp_path / "same", duration=120)
    driven = spikemux.branch(warm, tmp_path / "driven", duration=120, set={"population.I.params.I_e": 900})
    network.add_stimulus("poisson_generator", "I", rate=9000, weight=100, start=50)
    branch = spikemux.branch(warm, tmp_path / "branch", model=network, duration=120, processes=2)
    assert spikemux.compare(branch, spikemux.reference(network, tmp_path / "reference", duration=120))
    assert not spikemux.compare(same, branch) and not spikemux.compare(same, driven)
    with pytest.raises(spikemux.InputError, match="seed"):
        spikemux.branch(warm, tmp_path / "refused", seed=12345)


def test_a_branch_changes_a_gain_and_resumes(network, tmp_path):
    network.add_projection("E", "I", "all_to_all", weight=8, gain=0.5, name="EI")
    warm = spikemux.run(network, tmp_path / "warm", duration=50)
    for duration in (60, 70):
        lesion = {"projection.EI.gain": 0}
        branch = spikemux.branch(warm, tmp_path / "lesion", duration=duration, set=lesion, resume=True)
    assert branch.report()["first_step"] == 600
    for run, weight in ((warm, 4), (branch, 0)):
        weights = run.weights("static_synapse")
        assert set(weights["weight"][weights["source"] <= 80]) == {weight}


def test_a_loaded_model_keeps_its_edge_files(tmp_path):
    saved = spikemux.Model.load(CASES / "net_exp" / "model.toml").save(tmp_path / "a" / "m.toml")
    spikes = spikemux.run(saved, tmp_path / "run").spikes()
    expected = np.loadtxt(CASES / "net_exp" / "expected.txt", dtype=int)
    assert np.array_equal(np.column_stack([spikes.ids, spikes.steps]), expected)


def test_a_linked_model_has_the_edge_files_that_the_program_finds(tmp_path):
    for source in (1, 2):
        model = spikemux.Model(1)
        model.add_population("all", 3, "parrot_neuron")
        model.add_edges(source, 3, 1, 1)
        link = model.save(tmp_path / str(source) / "m.toml")
    link.unlink()
    link.symlink_to(tmp_path / "1" / "m.toml")
    for name, given in {"path": link, "loaded": spikemux.Model.load(link)}.items():
        assert spikemux.run(given, tmp_path / name).weights("static_synapse")["source"].tolist() == [2]


def test_edges_may_be_arrays(tmp_path):
    model = spikemux.Model(5)
    model.add_population("first", 1, "parrot_neuron")
    model.add_population("rest", 2, "parrot_neuron")
    model.add_stimulus("spike_generator", "first", spike_times=np.array([0.2]))
    model.add_edges(1, [2, 3], 1, np.array([0.35, 2], np.float32))
    spikes = spikemux.run(model, tmp_path / "run").spikes()
    assert spikes.ids.tolist() == [1, 2, 3]
    assert spikes.times_ms.tolist() == [0.3, 0.7, 2.3]


def test_saved_arrays_keep_every_bit(tmp_path):
    draw = np.random.default_rng(1)
    many, few = draw.normal(size=1000), draw.choice([0.0, -0.0, 0.1 + 0.2, 1e-7, 1e22], 1000)
    model = spikemux.Model(5)
    model.add_population("n", 1000, "iaf_psc_exp", params={"V_m": many, "I_e": few})
    model.add_edges(1, np.arange(1, 1001), few, many)
    loaded = spikemux.Model.load(model.save(tmp_path / "model.toml")).document
    params = loaded["population"][0]["params"]
    _, _, weights, delays = np.loadtxt(loaded["projection"][0]["file"], delimiter=",", skiprows=1).T
    for read, given in ((params["V_m"], many), (params["I_e"], few), (weights, few), (delays, many)):
        assert np.array(read).tobytes() == given.tobytes()


def test_a_float32_counts_as_it_prints(tmp_path):
    model = spikemux.Model(5)
    model.add_population("first", 1, "parrot_neuron")
    model.add_population("second", 1, "parrot_neuron")
    model.add_stimulus("spike_generator", "first", spike_times=np.array([0.2], np.float32))
    model.add_projection("first", "second", "one_to_one", delay=np.float32(0.35))
    assert spikemux.run(model, tmp_path / "run").spikes().times_ms.tolist() == [0.3, 0.7]


def test_edges_lose_no_unit_and_no_mask(network):
    seconds = pytest.importorskip("quantities").s
    for delay in (np.ones(2) * seconds, [1 * seconds, 2 * seconds]):
        with pytest.raises(spikemux.InputError, match="plain number"):
            network.add_edges(1, [2, 3], 1, delay)
    with pytest.raises(spikemux.InputError, match="masked"):
        network.add_edges(1, [2, 3], np.ma.masked_greater([1, 9], 5), 1)
    network.add_edges(1, [2, 3], np.ma.masked_greater([1, 2], 5), 1)


def test_saving_spares_the_edge_files_that_the_model_uses(tmp_path):
    model = spikemux.Model(1)
    model.add_population("all", 5, "parrot_neuron")
    for source in (1, 2):
        model.add_edges(source, 5, 1, 1)
    model = spikemux.Model.load(model.save(tmp_path / "m.toml"))
    del model.document["projection"][0]
    for source in (3, 4):
        model.add_edges(source, 5, 1, 1)
    run = spikemux.run(model.save(tmp_path / "m.toml"), tmp_path / "run")
    assert run.weights("static_synapse")["source"].tolist() == [2, 3, 4]


def test_options_may_be_numpy_values(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run", processes=2, shares=np.array([1, 2.5]), audit=np.True_)
    assert run.report()["options"]["shares"] == "1.0,2.5"
    assert "delivery_digest" in run.report()


def test_an_interrupt_stops_the_run_and_resume_completes_it(network, tmp_path):
    def interrupt(status):
        if status.done_step > 0:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        spikemux.run(network, tmp_path / "run", processes=2, duration=1e8, progress=interrupt)
    status = spikemux.Run(tmp_path / "run").status()
    assert status.state == "stopped"
    assert status.last_saved_step > 0

    duration = status.last_saved_step / 10 + 50
    run = spikemux.resume(tmp_path / "run", duration=duration, processes=1)
    assert spikemux.compare(run, spikemux.reference(network, tmp_path / "reference", duration=duration))


def test_errors_are_typed_and_name_the_cause(network, tmp_path):
    network.add_population("X", -1, "parrot_neuron")
    with pytest.raises(spikemux.InputError, match="at `size = -1`: size must be a whole number"):
        spikemux.run(network, tmp_path / "run", progress=False)
    assert not (tmp_path / "run").exists()
    for read in (spikemux.Run.spikes, lambda run: run.weights("x"), lambda run: spikemux.compare(run, run)):
        with pytest.raises(spikemux.InputError, match="no run"):
            read(spikemux.Run(tmp_path))


def test_spikes_come_in_batches_and_as_spike_trains(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run")
    spikes = run.spikes()
    assert np.array_equal(np.concatenate([batch.ids for batch in run.iter_spikes(batch_size=7)]), spikes.ids)
    assert set(run.spikes("I").ids) == {81, 82, 83, 84, 85}
    assert len(run.spikes(to_ms=0.1)) == 0

    trains = run.spikes(from_ms=50.1).to_neo()
    assert [train.annotations["id"] for train in trains] == list(range(1, 86))
    assert (trains[82].t_start, trains[82].t_stop, trains[82].annotations["population"]) == (50, 200, "I")
    assert (
        trains[82].magnitude.tolist() == spikes.times_ms[(spikes.ids == 83) & (spikes.steps > 500)].tolist()
    )


def test_weights_have_learned(network, tmp_path):
    network.add_synapse_type("unused", "static_synapse")
    run = spikemux.run(network, tmp_path / "run", processes=2)
    weights = run.weights("learning")
    assert np.bincount(weights["target"]).tolist() == [0] + [10] * 80
    assert set(weights["delay"]) == {1.0}
    assert 0 < weights["weight"].std() < 2
    assert len(run.weights("unused")) == 0


def test_plan_predicts_memory(network):
    assert spikemux.plan(network, processes=4, threads=2)["memory_bytes"]
    for override in ({"population.E.size": 10}, "population.E.size=10"):
        assert spikemux.plan(network, set=override)["neurons"] == 30


def test_a_rehearsal_takes_the_rates_of_a_smaller_run(network, tmp_path):
    small = spikemux.run(network, tmp_path / "small", duration=100, progress=False)
    larger = {"population.E.size": 400}
    report = spikemux.rehearse(network, 4, 1, rates_from=small, set=larger, rank=3, duration=20)
    assert (report["neurons"], report["last_step"], report["rehearsal"]["rank"]) == (420, 200, 3)
    assert report["synaptic_events"] > 0
