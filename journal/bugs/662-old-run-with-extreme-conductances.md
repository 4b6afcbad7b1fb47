# Bug 662: an old run with extreme conductances goes on unasked

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes of models.

**How it showed.** A run of 0.7.1 with `iaf_cond_exp` and Poisson weights of 5e5 and -1e6 nS resumed without a question, to other samples than 0.7.1's.

**Cause.** The fix of bug 633 halves rough spans further, and has neither a quirk nor a row in the judgement.

**Fix.** The judgement has a row for it. It estimates a neuron's conductance as four volleys of all its synapses and stimuli, for the run's model, its origin's, and each that a script has made.
It compares that with the conductance at which the old solver's shortest span was still rough: 900,000 nS with the default parameters. Such a run is refused until it is accepted, and then goes on with today's solver.
A quirk would have put a further coefficient on the hot path, only to keep an error.

It is an estimate, since the input that arrived decides. Sources that all fire more than four times within `tau_syn` could pass the bound unnoticed. A strict bound would doubt ordinary runs.

**Test.** The case `conductances` in `tests/cli/releases/test_earlier_mistakes.py`.
