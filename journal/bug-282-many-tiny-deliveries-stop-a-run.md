# Bug 282: some hundred thousand tiny deliveries to one neuron in one step stop a run (open)

**Found by.** It was a lead about the fix of bug 62, which a model then repeated on 0.5.0.

**How it showed.** A parrot fired 300,000 times in one step, through a `tsodyks2_synapse` with `U = 1e-7`. The run stopped with status 2, and blamed a weight
that had grown, although the input was 0.04 pA. Release 0.4.0 finished, on the grid that lost such deliveries' digits. No answer is wrong.

100,000 such deliveries pass. So did a million with `U` from 0.001 to 0.5, from 1 to a million parrots.

**Cause.** A lower plane holds a number of terms, whatever their size: at least 65,536, or four for each of a neuron's synapses. `InputSums` has the same
planes. So it takes sources that fire many times in one step.

**Fix.** Only the message, which now names this cause too. Two ways were weighed, and neither was built.

- Narrower planes hold more terms, but checkpoints hold sums by plane. That takes a new edition and more memory, and only moves the limit.
- Carrying into the plane above makes a sum's planes depend on the order of its terms. With three or more, `SumGrid::add_up` could then give other bits on
  another layout. It would have to round the exact total, and each place that adds or loads sums would have to carry.

**Test.** `tests/cli/test_input_limits.py`: `tiny_deliveries_are_summed_however_many_come`, which is expected to fail.
