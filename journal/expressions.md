# Expressions, `fixed_outdegree` and gaps

## The problem

A model file could say three distributions, between consecutive neurons. A script listed anything else with NumPy, and was refused above 20
million connections. So a delay of `1.5 + lognormal` passed a small test and failed at full size. Wiring by distance needs formulas too.

Times are from a shared Zen 5 under heavy load, so only large differences count. `bench_wiring` gave these, once, on one core, among 64,000 neurons without autapses:

| Source, weight and delay of one connection | ns |
| --- | ---: |
| `fixed_indegree` of 11,000, with a normal weight and a uniform delay | 1.9 |
| The same two distributions, written as expressions | 4.8 |
| A choice between a lognormal and an exponential weight, and `1.5 + lognormal` | 9.4 |
| Sources in 2 runs, and in 1,000 | 3.5, 9.4 |
| `fixed_outdegree` of 11,000 | 7.6 |
| The same without multapses, and with an outdegree of 500 | 23, 208 |

## Text, a tree and columns

An expression is text in Python's syntax with NEST's names. Nested TOML tables would need no parser, but nobody would write them by hand.
The tree is interpreted for 1,024 connections at a time, so each operation is one vector loop. Compiling at run time was not tried: it would need a compiler on every machine.

Each random term has its own Philox seed, which is mixed from the run's, the term's number and the try of every `redraw` around it. So
no value depends on its neighbours in the column. That costs a block for each term, where a distribution shares one with the source. Distributions
therefore stay, which also keeps every earlier record. A `conditional` evaluates a branch only where it is taken, since a `redraw` in it may be hopeless elsewhere.

A `redraw` around another takes its tries' seeds from another series. In 0.7.0 they shared one, so the outer one's second try began with the inner one's second number. A value that had been refused
got a second chance beside other numbers: `redraw(2 * redraw(uniform_int(4), max = 1) + uniform_int(2), min = 1)` gave 1 in 35.8% of a million draws, and not in a third. The series is still shared if
the inner `redraw` is all that is random in the outer one, because that has no bias and keeps its record. The series counts in the digest, so a folder's digest tells whether 0.7.0 began it with biased draws.
Its texts are then read with `biased_redraw` for the outer call. A key of the model would have had to reach every reader of a value, whereas a name in the text also passes to branches by itself.

A term's number and a population's own `stream` are mixed into the seed in the same way. So a population with `stream = 1` could get the deviates of another one's expression for the same parameter.
Changing either derivation would change the records of many models that are right. A new run of a model with such a pair is refused instead, and the message names a stream that is free.

What an expression knows of a pair comes as named columns with a range, from the table in `pair_inputs.cpp`. A distance is one more entry.
A varying `p` skips through the pairs with its upper bound, and then keeps each hit with the rest of its probability.

## Bounds

A synapse's record, the delay ring and the interval need bounds that no draw passes. They come from interval arithmetic, with the evaluator's own
code at the ends of the intervals. Rounding keeps order, so the four basic operations need no margin; `exp`, `sin` and powers get 2e-12. No random term is used twice, so the bounds are tight but for the inputs.
A test checks 1,000 random expressions against them.

A term keeps up to 32 intervals rather than one, and marks those in which single values are likely. With one interval, `1 / conditional(c, -2, 4)` would be unbounded.
And a chosen weight of 0.7 onto a threshold of 0.7 would be rounded to float32, and miss it. Such weights stay doubles.

**What is not worked out.** The sums also want the sizes that 99.9% of the weights keep above and below, and `plan` wants a mean. For the lower size, intervals say only 0 if the range
touches 0. Subdividing the terms' quantiles would need some 1,000^(n−1) boxes for n terms, and was not built. So these come from a sample of 4,096 with a fixed key, which is the same for every seed and layout.
Each interval lowers the small size too, so that a branch which the sample missed keeps its digits. The sample only divides the sums' digits between precision and room, and an overflow still stops the run.

## `fixed_outdegree` by target

A process draws by target, and this rule chooses by source. In NEST every process draws all connections, which for 4.4e10 would take minutes.

- **With multapses,** `fixed_total_number`'s kind of tree deals out all S·K connections, so each target has a stretch of them. A keyed permutation of S·K numbers then says whose each is.
  Multinomial counts in a random order are independent choices. A source that avoids itself chooses among one target fewer, so a target reads two stretches and keeps a part of each.
  Passing an autapse on to another target would be cheaper, but two of one source would then go to the same one.
- **Without multapses,** each source takes the first K of its own permutation of the targets. A target must ask every source, at 1.6 ns each. No exact method was found that does only a process's share.
  For 10 connections among a million that would be 1,600 s a pass, far worse than the list. So below 1 in 500, a process draws all choices and keeps its own: `census` of that case takes 0.9 s. The connections are the same either way.

The permutation is a Feistel network of eight rounds. For five targets, the joint choices of two sources pass a chi-square test over 8,000 seeds.
One rank of 256, of 4M neurons with 4.4e10 such connections from every second neuron and with expressions as values, built in 4.3 s on two workers.

## Scripts

A `Connect` that was a rule is cut into the same projections as before. Any other becomes one projection above 20,000 connections. Smaller ones stay
with NumPy, which arrays and devices need anyway: they keep their draws, and reading them starts no program. The script asks the program for an expression's bounds, so that logic exists once.
`pairwise_poisson` needs no rule of its own. NumPy draws the total, and `fixed_total_number` does the rest.

| Against NEST 3.11 | spikemux | NEST |
| --- | ---: | ---: |
| Rate of 2,000 neurons with gaps, `fixed_outdegree`, and expressions for `p`, weights and delays; mean and standard error of 80 seeds, Hz | 42.88 ± 0.13 | 42.96 ± 0.11 |
| `Connect` and 1.5 ms of 25M connections on two cores, in two runs, s: distributions | 0.58, 0.41 | 5.4, 5.1 |
| Expressions | 0.75, 0.65 | 6.7, 4.2 |
| Every second source | 0.36, 0.42 | 5.3, 3.6 |
| `fixed_outdegree` | 0.42, 0.51 | 7.3, 5.5 |
| The same without multapses | 1.7, 1.6 | 11.3, 11.4 |
| A random `p` | 0.67, 0.74 | 14.1, 13.9 |

Twelve expressions with 4M draws on each side passed the two-sample Kolmogorov-Smirnov test, with p-values from 0.22 to 0.98.
