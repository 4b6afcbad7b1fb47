# Bug 2826: a newly seen bound locked a stored run

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** With the rule of bug 2825 and `weight = "normal(5, 1)"`, `weights`, `verify` and `resume` refused a run of 0.10.0: "this weight may be negative". No release had this bug.

**Cause.** A type with a ceiling has the signs of its first weights checked whenever the model is read.

**Fix.** That of bug 2825.

**Test.** `test_a_run_whose_ceiling_was_not_seen_goes_on_exactly`.
