# Bug 2632: plan missed a linear model's coefficients

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** A cable of 12 compartments with a drawn capacitance was planned with 92 MB, and took 430 MB.

**Cause.** A parameter counted for at most four coefficients.

**Fix.** For a model in NESTML, the forecast sets up eight neurons of a population whose parameters vary, and counts the coefficients that differ.

**Test.** `test_plan_counts_each_coefficient_that_a_drawn_parameter_enters`.
