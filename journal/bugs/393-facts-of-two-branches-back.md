# Bug 393: what two branches back had was taken for lost

**Found by.** A model that checked the arguments of bugs 288 and 67.

**How it showed.** With its origins gone, a branch of a branch of 0.4.0 went on after a flaw, and `plot` showed 29.7 Hz for 64.6 Hz.

**Cause.** Those arguments overlooked that `saved-with.toml` also holds the populations and synapse types of the origin's origin.

**Fix.** The check of past flaws and the past recordings read them. Three branches back, the samplers of bug 65 and the branches of 0.3.0 stay as those bugs describe.

**Tests.** `a_flaw_two_branches_back_is_found_without_the_origins_folder` and `a_branch_of_a_branch_of_release_0_4_0_counts_no_unrecorded_time`, which were expected failures.
