# Bug 81: a weight that was set after `Simulate` was not the given number

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** 11 mV set to 15 became 14.999999999999998, and a spike was lost.

**Cause.** It became a gain, and no double times 11 is 15.

**Fix.** A gain may be a ratio, by which a weight is divided and then multiplied. Python takes a factor or ratio that
gives all new weights to the last bit. If none does, as after two scalings of many different weights, the simulated ones
can be one bit off, while the script reads its own numbers. Writing the weight as 1 and the number as the gain would
have needed no C++, but misleads whoever changes a written model.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it. `tests/cli/test_rescale.py` tests the
key.

What remains is shown by `test_weights_that_are_scaled_twice_arrive_as_the_script_reads_them`, which is expected to fail.
