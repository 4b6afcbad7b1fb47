# Bug 664: an old branch that lost its lesion was not flagged, and refused its own command

**Found** before the release of 0.8.0 by two models that had not written the code, in their tests of the fixes of models and of scripts.

**How it showed.** Under 0.7.1, `branch --set projection.0.gain=0.5` dropped the origin's `gain.set` (bug 540). After the upgrade, `status` said nothing, and the same command with `--resume` was refused as another model.
So was a command with `--model` that repeated the origin's `--set` of an initial value (bug 539).

**Cause.** The judgement had no row for it, and `check_stored_branch` read the command with today's meaning.

**Fix.** A new row doubts a branch whose gain has a new factor or `set`, and lacks the origin's other part. It also doubts one whose user meant that.
If the salt shows that an earlier release began the branch, its `--set` is read as it was then (`earlier_options.hpp`).

That does not cover a gain that was changed in the file of `--model`, after the origin got the other part from `--set`. By the code, such a branch is flagged, and needs `resume` in place of its own command.

**Test.** `tests/cli/releases/test_earlier_mistakes.py`: the cases `cut-branch` and `halved-cut`, and `a_branchs_own_command_keeps_its_earlier_meaning`.
