# Bug 2611: a chain of comparisons was read as in C

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `-65 mV < V < -60 mV` never held.

**Cause.** The parser chained comparisons like sums.

**Fix.** A chain is refused.

**Test.** `test_no_command_simulates_a_text_whose_meaning_would_be_a_guess`.
