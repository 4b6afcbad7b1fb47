# Bug 282: some hundred thousand tiny deliveries to one neuron in one step stopped a run

**Found by.** It was a lead about the fix of bug 62, which a model then repeated on 0.5.0.

**How it showed.** A parrot fired 300,000 times in one step, through a `tsodyks2_synapse` with `U = 1e-7`. The run stopped with status 2, and blamed a weight
that had grown, although the input was 0.04 pA. Release 0.4.0 finished, on the grid that lost such deliveries' digits. No answer was wrong.

**Cause.** A lower plane held a number of terms, whatever their size: at least 65,536, or four for each of a neuron's synapses. Static weights of a wide
range, given doubles and `InputSums` have the same planes.

**Fix.** A plane that reaches its limit carries exactly that limit into the one before. It then holds its parts' sum modulo the limit, and has carried
the quotient, in whatever order the terms came. A model that never filled a plane keeps its bits, and checkpoints keep their format. It costs one
comparison for each addition to a lower plane, which was not timed.

Carrying had first been given up, since a carry of all that a plane holds depends on the order. Narrower planes would only have moved the limit.

**Test.** `tests/cli/models/test_input_limits.py`, whose three cases 0.5.0 fails, and `tests/base/sum_grid_test.cpp`.
