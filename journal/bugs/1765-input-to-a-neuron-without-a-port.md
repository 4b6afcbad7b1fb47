# Bug 1765: a NESTML neuron without a port dropped its input without a word

**Found by.** A tester. No release had it.

**How it showed.** A `dc_generator` onto a model without a continuous port, or a projection onto one without a port for spikes, ran and had no effect.

**Cause.** Every defined neuron has the engine's inputs, whether or not its text declares them.

**Fix.** Both are refused when the model is read.

**Test.** `Nestml.ConditionsAndPortsAreChecked`.
