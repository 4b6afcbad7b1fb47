# Bug 81: a weight that was set after `Simulate` was not the given number

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** 11 mV set to 15 became 14.999999999999998, and a spike was lost.

**Cause.** It became a gain, and no double times 11 is 15.

**Fix.** A gain may be a ratio, by which a weight is divided and then multiplied. Python takes a factor or ratio that
gives all new weights to the last bit. Writing the weight as 1 and the number as the gain would
have needed no C++, but misleads whoever changes a written model.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it. `tests/cli/branches/test_rescale.py` tests the
key.

**Weights that no ratio gives.** In 0.5.0, many different weights that were scaled twice, or divided, were still
simulated a bit off. A gain or rescale may now have `steps`, which round once for each of the script's products and
quotients. That is not enough, since `w / w.sum() * total` shows neither of its two factors, so it may also list the
`exact` results that its ratio misses. That list alone was tried first: scaling 200,000 weights again and again then took
up to 23 s a trial, in place of 1.2 s. With `steps` it takes 1.0 to 1.9 s; other formulas still pay for the list. Python
lists only those that a synapse would deliver
otherwise: any onto `iaf_psc_delta`, and elsewhere those that round to another float32. Equal weights that are to differ
by a bit are refused. Each listed weight adds about 40 bytes to the model file, which every start reads. A chain of
branches keeps past lists only if it has sampled fixed weights. `tests/python/test_nest_scaling.py`,
`test_weights_that_are_scaled_twice_arrive_as_the_script_reads_them` and `tests/cli/branches/test_branch_keys.py` show it.
