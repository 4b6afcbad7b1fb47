# Bug 2821: a variable named id or times replaced a column of a script's events

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** A multimeter gave the neuron's id for a variable `id`, and a variable `times` replaced the times.

**Cause.** Values and columns share one dictionary.

**Fix.** Recording such a name in a script is refused by name.

**Test.** `test_what_only_nestml_can_do_is_unsupported_even_if_caught`.
