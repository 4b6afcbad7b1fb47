import pytest
import spikemux

pytest.importorskip("neo")


def test_a_train_starts_where_its_neurons_record_does(network, tmp_path):
    run = spikemux.run(network, tmp_path / "0", duration=50)
    for duration, recorded in (100, 6), (200, 7):
        more = {"population.I.record": recorded}
        run = spikemux.branch(run, tmp_path / str(duration), duration=duration, set=more)

    def starts(*selection):
        return [float(train.t_start) for train in run.spikes(*selection).to_neo()]

    assert starts() == [0] * 85 + [50, 100]
    assert starts("I", 60.1, 80) == [60] * 6 + [80]
