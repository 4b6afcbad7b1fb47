# Bug 2021: a shortened list left a gif neuron adapted for ever

**Found by.** A model that ran the same scripts here and in NEST 3.11.

**How it showed.** After `Simulate`, a script gave a `gif` neuron shorter `q_stc` or `q_sfa` lists. The dropped entry's current or threshold stayed as it was, for good. NEST drops it, and then fired other spikes.

**Cause.** A missing entry has an infinite time constant, so its variable no longer decayed.

**Fix.** The three texts set a variable to 0 while its time constant is infinite. No release had them.

**Test.** `test_an_entry_that_leaves_a_list_leaves_no_adaptation_behind`.
