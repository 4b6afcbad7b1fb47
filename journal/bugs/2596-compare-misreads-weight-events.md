# Bug 2596: `compare` passed runs whose weight events differed, and rejected equal ones

**Found** by a model that tested 0.10.0.

**How it showed.** Two runs with six times the synapses, or ten times the learning rate, were "equal". One network with fewer `senders` in one run's recorder "differed".

**Cause.** `compare` knew only multimeters and samplers. It took events for the samples of an unknown recorder, paired them by the recorder's id and their position, and counted a missing one as not sampled.

**Fix.** `compare_events.cpp` pairs events by step, type, sender and target. A missing event is a difference unless only the other run watched that synapse then.
For that, a branch's `recorded-before.toml` now lists its origins' weight recorders. In a branch of an earlier release, events of an origin's origin are compared where both runs have them.

**Test.** `tests/cli/results/test_weight_events.py`.
