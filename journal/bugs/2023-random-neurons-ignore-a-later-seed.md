# Bug 2023: random neurons in NESTML ignored a later `rng_seed`

**Found by.** A model that ran the same scripts here and in NEST 3.11.

**How it showed.** A script built a random network, set another `rng_seed` for each trial, and simulated `gif_psc_exp`. The neurons' chances were the same in all trials. After `Simulate`, the same seed did not repeat them either. Users' own noisy neurons did the same in 0.9.0.

**Cause.** Their draws go by the model's seed, which is the first one that the program draws with. Only generators and values followed later seeds.

**Fix.** Such a neuron has the parameter `rng_shift`, which the script works out from the last seed and the step at which it was set. As a parameter it passes through edits, branches and checkpoints without new formats, and its default changes no digest and no bit.
The seed itself cannot be a parameter, since Philox takes one key for all lanes. So unlike a generator's noise, a neuron's also depends on the model's first seed.

**Test.** `test_random_neurons_follow_the_last_seed`.
