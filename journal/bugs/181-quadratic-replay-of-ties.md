# Bug 181: a replay took quadratic time where two volleys met in a learning synapse

**Found by** the model that mended the engine, from a lead in the records of 0.4.0. A model that tested the core found it too, as number 182.

**How it showed.** Two parrots fired n times each, so that the synapse saw both in one step. The run took 0.2 s for n = 80,000, and its resume 3.8 s, sixteen times as long as for 20,000.

**Cause.** For each of the source's spikes, `look_behind_ties` walked back over all of the target's.

**Fix.** Each lane remembers where its last tie began. No bit changes. `reference` had the same walk, as a model that tested 0.5.0
found (284): 52 s for volleys of 400,000. It now searches in doubling strides.

**Test.** `test_volleys_that_meet_in_a_learning_synapse_are_replayed_in_seconds`.
