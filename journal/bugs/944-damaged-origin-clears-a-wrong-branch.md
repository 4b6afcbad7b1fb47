# Bug 944: one damaged file of an origin cleared a wrong branch for good

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of branches and scripts.

**How it showed.** A branch of 0.8.0 descended from one with a shifted train. With that origin's `run.json`, `model.toml` or `origin.toml` damaged, `resume` went on unasked and stored a clean verdict.

**Cause.** The judgement took a damaged origin for an absent one, although its spares were intact.

**Fix.** Intact spares stand in, through links in a temporary folder, so the origin is only read. Its TOML files are checked first, since damaged ones may still parse. Edge files are large, and are checked only if the judgement fails.

A refusal would have been shorter, but would have stopped right branches, which need no intact origin. An origin that cannot be judged even with its spares still counts as absent.

**Test.** `test_spares_stand_in_when_a_branchs_origin_is_judged` in `tests/cli/releases/test_earlier_mistakes.py`.
