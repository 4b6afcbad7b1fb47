# Bug 546: columns of synapse parameters are ignored

**Found by.** Two models that had not written the code. One tested model files, and one checked what the journal had left open.

**How it showed.** Columns such as `params.U`, `U_x`, `n` and `drift_factor` were ignored although they disagreed with the projection.

**Cause.** Titles were matched spelling by spelling, and the list of NEST's parameters had been written from memory, without single letters.

**Fix.** A title is split into words, and the longest run of words that names a parameter counts. The list now has every parameter that `GetDefaults` gives for a synapse model of NEST 3.11. The price was that `n_contacts` or `tau_recorded` had to be renamed, which became [bug 800](800-everyday-titles-are-refused.md). `source_x` and its like are too common for that, and stay coordinates. Two existing tests used `a`, `b` and `tau_recorded` as meaningless titles, and now use others.

**Test.** `EdgeGrammar.FindsAParameterAmongTheWordsOfATitle`.
