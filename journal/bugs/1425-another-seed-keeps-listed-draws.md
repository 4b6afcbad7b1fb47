# Bug 1425: another seed kept a script's listed draws

**Found** before 0.9.0 by the model that mended [bug 1304](1304-another-seed-same-noise.md). The manual of 0.8.2 warned of it.

**How it showed.** A script gave 20 neurons a random `I_e`. Its written model had the same currents under every `--seed`, so trials were not independent.

**Cause.** NumPy draws the parameters of up to 20,000 neurons, and whatever else no model file can say. The model only listed the values.

**Fix.** A parameter of a whole population is written with its distribution beside its values. The values count under the script's seed, so no bit and no digest changes. Under any other seed, the program draws from a stream that nothing else uses.

For all other draws, the model has `[listed_draws]`, and refuses another seed with the script's lines. The writer sees NumPy's draws by the state of the kernel's generator, so it needs no list of the calls that draw.
Random values, connections and positions that the script reads count too, since it may have made other values from them.

| Option | Verdict |
| --- | --- |
| Let the program draw all parameters | It changes the bits of today's scripts. |
| Only refuse | Most small scripts would lose `--seed`. |
| Choose between list and distribution when a run copies the model | Another seed for that copy would keep the list. |

Models that 0.8.2 wrote do not show which lists were drawn, and must be written again. Nothing shows what a script draws with NumPy itself.

The `model.toml` of a kept run has no laws, only `[listed_draws]`, with the lines up to its first `Simulate`.

**Test.** `tests/python/test_nest_seeds.py`.
