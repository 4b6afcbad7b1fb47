# Bug 2687: `--seed` kept a written model's random spatial wiring

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** Two seeds gave equal records if a random spatial `Connect` came from generators, or had a weight such as `20 / distance`.

**Cause.** Such pairs are listed. The program draws them, and `ListedDraws` noticed only draws of NumPy's generator.

**Fix.** `Connector._listed` notes them, unless the rule takes all pairs within its mask. Another seed is then refused with the script's line.

**Test.** `test_nest_seeds.py`: `a_seed_is_refused_if_the_script_has_listed_random_pairs_in_space`.
