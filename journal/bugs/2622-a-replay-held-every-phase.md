# Bug 2622: a replay held the network once for each phase of a schedule

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** With 300,000 neurons and a schedule of 160 phases, the run took 196 MB, its `resume` 1,157 MB and `weights` 2,002 MB. The time grew with the square of the phases.

**Cause.** `cut_into_phases` copied the spikes of every phase, each copy with an index over all neurons, and `weights` also kept all traces for each. `in_step` copied the whole schedule at every call.

**Fix.** `PartSpikes` is a view of one phase, and copies nothing. `SpikeTrains` has bookmarks in long trains, so reading a phase does not go through the ones before. In `weights`, each synapse carries its source's trace from phase to phase. `in_step` searches the schedule.

| | `resume`, 0.10.0 and now | `weights` |
| --- | --- | --- |
| 300,000 sources and 160 phases; the run takes 187 MB | 1,147 and 165 MB; 20 and 11 s | 1,986 and 56 MB; 23 and 8 s |
| 20 neurons and 16,000 phases | 15 and 0.4 s | 28 and 0.4 s |

Reading a phase from the trains again is slower than reading a copy, and at first both commands took a fifth to a third longer. Now a replay takes no spikes of neurons onto which nothing learns, and `weights` passes over a synapse until its source fires next.

**Test.** `test_a_replay_holds_one_phase_of_a_schedule_at_a_time` in `tests/cli/planning/test_growth.py`, and `SpikeTrains.ReadsAnyPartOfALongTrainWithRepeatedSpikes`.
