# Bug 23: a `noise_generator`'s default `dt` was not NEST's

**Found by** the models that tested the engine and the files of 0.4.0.

**How it showed.** At a step of 0.01 ms, the potential's deviation was 1.44 mV for NEST's 4.48.

**Cause.** The default was 10 steps, as NEST's manual says. NEST 3.10 keeps 1 ms wherever that lies on the grid.

**Fix.** `default_period` gives NEST's value, for model files and for scripts. A default is not in the model's digest, so a stored run would have switched
in silence. Each stored model is therefore read under its *edition*, the release that began its run. A branch inherits that, but a generator that it
adds gets the new default written out. Writing all defaults into the stored copy would not have helped the runs that exist.

**Cost.** A new run of such a model has another record; `dt` gives the old one.

**Tests.** `test_a_run_keeps_the_defaults_that_it_began_with_and_a_new_one_gets_nests` and `test_noise_that_a_branch_adds_gets_nests_default`.
