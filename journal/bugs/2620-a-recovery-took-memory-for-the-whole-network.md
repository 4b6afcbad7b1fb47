# Bug 2620: a recovery took memory for the whole network in every process

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A run of a million neurons with eight plastic types fitted into its planned 107 MB a process. One killed rank ended it with "out of memory", and so did `resume`, which needed seven times as much.

**Cause.** To load, every process gathered every neuron's traces at once. A neuron had a trace of each type whose first and last source lay around it. A replay gathered them again, kept them in arrays over all neurons, and held all neurons' spikes of a turn.

**Fix.** A process keeps only what its own rows need, and the rest passes through it in rounds.

- A neuron has traces only of the types whose projections it is a source of.
- `SourceTraces::restore_rows` gathers them in rounds, whose size is a 32nd of the fullest process's rows. Every load goes through it: a recovery, a branch, a move and a script's rebuild.
- A replay loads the rows' own traces through the same function, and moves those on. `ReplaySources` is gone.
- A turn's spikes come in rounds too, and a process keeps those for which `Replayer::listens_to()` holds.

What still goes by the whole network is two bits for each neuron. A process whose sources are scattered over all ids also has a pointer for each neuron while it replays.

| Neurons | Plastic types | Processes | `plan`, MB | Run | `resume` |
| ---: | --- | ---: | ---: | ---: | ---: |
| 100,000 | 32 `tsodyks2_synapse`, with 0.10.0 | 4 | 49 | 54 | 247 |
| 100,000 | The same, now | 4 | 27 | 33 | 34 |
| 1M | 32 `tsodyks2_synapse` | 64 | 23 | 31 | 35 |
| 1M | 32 `stdp_synapse`, replayed | 64 | 40 | 46 | 50 |
| 1M | 2 `stdp_synapse`, replayed | 16 | 110 | 108 | 119 |

A replay still has tables for the process's own neurons, which `plan` leaves out. That is [bug 2721](2721-the-plan-leaves-out-a-replays-tables.md).

**Test.** `test_a_resume_takes_no_memory_for_the_traces_of_other_processes` in `tests/cli/planning/test_growth.py`, and `LogGatherer.GivesAProcessOnlyTheSpikesThatItKeeps`.
