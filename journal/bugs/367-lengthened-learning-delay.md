# Bug 367: a learning synapse whose delay was lengthened by `set` learned another weight than in NEST

**Found by.** It was a lead of a model that tested scripts beside NEST 3.10.

**How it showed.** NEST learned 3.8294, and the script 3.6137, which NEST also gives if `Connect` has the longer delay.

**Cause.** NEST keeps a target's spikes for the longest learning delay that `Connect` gave it. A longer one then finds spikes missing, by an accident of which synapses have read them.

**Fix.** Such a delay is refused by name, since NEST's result is not that of its own rule. Any up to that longest one can still be set. A rule's drawn delays count as their upper bound.

**Test.** `test_a_learning_delay_stays_within_what_connect_gave_its_target` in `tests/python/test_nest_refusals.py`.
