# Bug 2582: a random neuron's noise ignored its population's name and stream

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** With `draws = "by-name"`, a population in front of `gif` neurons changed their spikes, and `stream = 1` did not.

**Cause.** The draws went by the model's seed and the neuron's number. The seed was part of the program, which all populations with one text share.

**Fix.** One function, `draws_of`, gives the seed and the place for a population's parameters and for its noise. Both are coefficients of each neuron, since small populations share vectors. A population without a name or stream of its own keeps its bits. An old position as `stream` now keeps noise as it keeps parameters. On one busy core, 50,000 `gif_psc_exp` took 1.09 s for 100 ms where 0.10.0 took 1.05 s, and 100 took 0.47 s for 20 s where it took 0.43 s (medians of five).

**Test.** `test_noise_follows_its_populations_name_and_stream`.
