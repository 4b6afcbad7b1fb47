# Bug 2588: a random neuron's noise depended on a seed that was replaced

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** Two scripts set `rng_seed = 77` before they created `gif` neurons, and got other spikes if an earlier seed differed.

**Cause.** Philox's key was the model's first seed. A later seed only shifted the step and the neuron (bug 2023).

**Fix.** The key is now a coefficient (bug 2582). A script sets `rng_seed_mask` to the exclusive or of both seeds, so the key is the present seed. `--seed` still changes all noise of a written model.

**Test.** `test_random_neurons_follow_the_last_seed`.
