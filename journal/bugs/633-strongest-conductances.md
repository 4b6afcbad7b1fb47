# Bug 633: `iaf_cond_exp` passed its bound under very strong input

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** With 5e6 and 1e7 nS together, V was off by 0.00095 mV. The bound is 0.00005 mV.

**Cause.** Such a potential follows its equilibrium, and the solver lags that by a part of its shortest span. It stopped halving at a 512th of the step.

**Fix.** A span that is still rough there is halved seven more times. That takes about 10^6 nS at 250 pF, so other neurons keep their bits, and such a step costs up to 128 times as much.
The input decides whether a stored run was affected, so its model cannot tell.

**Test.** `tests/cli/models/test_extreme_neurons.py`: `the_strongest_conductances_stay_within_the_stated_error`.
