# Bug 697: `from_nest` took a learning delay that was lengthened after `Connect`

**Found** in 0.7.1 as a lead of a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** With a delay set from 1 to 40 ms, NEST 3.11 learned a weight of 1.13, and its spikes differed from the model's. If `Connect` has the 40 ms, NEST learns 0.58, and its spikes are the model's.

**Cause.** NEST forgets spikes that such a synapse still needs, as in [bug 367](367-lengthened-learning-delay.md). The model follows the learning rule.

**What failed.** No status tells how long a neuron keeps its spikes: those of the two networks differed only in timers and memory. To refuse every learning delay above `min_delay` would refuse most networks with drawn delays.
`ignore_and_spike` would be the simplest way to make neurons fire in a trial, but of our models only `iaf_psc_delta` heeds it.

**Fix.** `archiver_length` tells how many spikes a neuron holds. So a forked copy of NEST silences the network, and makes all neurons fire twice. Each target then fires at the last step at which it must still hold its first spike.
One that has dropped it is refused. That is exact to the step, and the user's kernel and files stay as they are. If the copy fails or hangs, the network is refused too.
The copy works on a new thread, since a fork does not copy OpenMP's team. NEST crashed there until OpenMP was told the number of threads again.

**Cost.** Nothing where no learning delay is above `min_delay`. For a million synapses with 191 different delays, the trial took 10 s of the call's 41 s.
No weight silences a `parrot_neuron`, so a learning synapse onto one is refused whenever its delay is above `min_delay`. NEST 3.10 and builds with MPI were not tried.

**Tests.** `tests/python/test_from_nest_delays.py` runs with a stand-in, and also with NEST if that is installed. `test_from_nest.py` tries every neuron model in NEST.
