"""A Neo train spans the time in which its spikes were looked for."""

from pathlib import Path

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


def test_no_train_spans_steps_of_which_only_lost_origins_tell_what_was_recorded():
    run = spikemux.Run(Path(__file__).parents[1] / "data/release-0.4.0/nested/third")
    with pytest.raises(spikemux.InputError, match=r"before 200\.1 ms"):
        run.spikes().to_neo()
    assert {float(train.t_start) for train in run.spikes(from_ms=200.1).to_neo()} == {200}


def test_batches_tile_the_window(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run")
    whole = run.spikes(from_ms=10.1, to_ms=60)
    for size in 1, 3, 30, 30.5, len(whole) - 1, len(whole), float("inf"):
        batches = list(run.iter_spikes(from_ms=10.1, to_ms=60, batch_size=size))
        assert [each for batch in batches for each in batch.ids] == whole.ids.tolist()
        assert [batch.first_step for batch in batches] == [101] + [
            each.last_step + 1 for each in batches[:-1]
        ]
        assert batches[-1].last_step == 600
        for batch in batches:
            assert batch.first_step <= batch.steps[0] <= batch.steps[-1] <= batch.last_step
            assert size < 30 or len(batch) <= size
    trains = [batch.to_neo()[0] for batch in run.iter_spikes(batch_size=100)]
    assert len(trains) > 1
    assert sum(float(train.t_stop - train.t_start) for train in trains) == pytest.approx(200)
