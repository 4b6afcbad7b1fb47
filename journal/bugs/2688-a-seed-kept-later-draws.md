# Bug 2688: `--seed` kept what a script drew after its first `Simulate`

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** The model of a branch from a kept run listed such values, and two seeds gave equal records.

**Cause.** `listed_draws` was only that of the first `Simulate`.

**Fix.** Each edit ends with the script's `[[listed_draws]]`, and a branch's model takes the last. A script that goes on may have other lines or read less, so that part is not compared.

**Test.** `test_nest_seeds.py`: `a_seed_is_refused_if_a_kept_script_has_drawn_after_its_first_simulate` and `a_script_goes_on_although_its_draws_have_other_lines`.
