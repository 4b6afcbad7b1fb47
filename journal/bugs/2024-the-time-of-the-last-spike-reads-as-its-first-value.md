# Bug 2024: a synapse's time of the last spike read as its first value

**Found by.** A model that read each variable of short-term plasticity in NESTML after `Simulate`.

**How it showed.** With `last = t` in the source's block, `GetConnections().last` gave 0 after spikes at 6 and 10 ms. Setting it to 0 did nothing, without a word. The spikes were right.

**Cause.** Such a variable is the trace's last step, so the program calls its first value a fixed parameter. Scripts read it like any parameter.

**Fix.** `spikemux models` names these variables. A script reads them from the trace, and may not set them after `Simulate`, like the other state. No release had short-term plasticity in NESTML.

**Test.** `test_a_rule_takes_new_parameters_and_each_synapse_its_own_first_state`.
