# Bug 800: a column such as `n_synapses` was refused

**Found** by a model that had not written the code, as it compared the manual with the promises. No release had it.

**How it showed.** An edge file with a column `n_synapses`, `p value`, `layer_b` or `is a gap` was refused on a static synapse. Release 0.7.1 loads it.

**Cause.** Since [bug 546](546-ignored-parameter-columns.md), any word of a title could name a parameter of any of NEST's synapse models, and those include `n`, `P`, `b` and `a`.

**Fix.** A Latin or Greek letter among other words counts only if the projection's model has that parameter. Units and `params` are not such words.
Going by the model's parameters for every name was weighed and dropped: `syn_tau_rec` on a static synapse most likely shows a forgotten `synapse_type`. For that reason `U` always counts too.
The price is that `syn_lambda` on a static synapse is ignored, as in 0.7.1. A title that is only `n` stays refused, and so does `soma_x` on a model that has an `x`.

**Test.** `EdgeGrammar.ALetterAmongOtherWordsIsAParameterOnlyIfTheModelHasIt`.
