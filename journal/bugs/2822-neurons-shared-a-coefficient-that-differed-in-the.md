# Bug 2822: neurons shared a coefficient that differed in the sign of 0

**Found by.** A model that tested 0.10.0 and had not written it, as a lead.

**How it showed.** A text that divided by such a coefficient got the sign of the subgroup's first neuron, and so depended on the layout.

**Cause.** Coefficients were compared with `!=`.

**Fix.** Their signs are compared too.

**Test.** `test_neurons_that_differ_in_the_sign_of_a_zero_share_no_coefficient`.
