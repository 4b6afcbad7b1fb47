# A script's small calls

**Problem.** NEST's `pong` example took seven times as long as in NEST, new rates for 784 generators somewhat longer, and a kept run with 40 `set`s in a turn six times as long. The aim was half of NEST's time for each.
That is met for loops over neurons and recorders. It is missed for `pong`, for hundreds of new rates, and for single static weights. [single-weights](single-weights.md) goes on from here.

## Method

Medians and ranges of three turns, on one thread of a Zen 5 whose load was 60 to 90 on 32 cores. So only large differences count. `pong` is `run_simulations.py --players r rn` of NEST 3.11, in wall seconds with the imports.
The others are milliseconds a call of `bench/features/pynest_loops.py --neurons 4000 --indegree 100 --call-ms 2 --calls 50`.

| | NEST 3.11 | Before | After | Before, with `--out` | After, with it |
| --- | ---: | ---: | ---: | ---: | ---: |
| `pong` | 1.35 (1.22–1.36) | 8.9 (8.5–9.0) | 1.46 (1.37–1.60) | 15.8, once | 6.5 (5.8–7.0) |
| `closed`: one rate | 12.4 (9.8–21.6) | 1.6 (1.4–1.7) | 1.9 (1.5–2.0) | 3.4 (2.5–4.7) | 3.0 (2.9–3.2) |
| `neuron`: one `set` | 11.1 (9.6–17.3) | 1.6 (1.4–2.5) | 1.7 (1.3–4.5) | 3.3 (2.2–5.2) | 2.1 (1.7–2.4) |
| `neurons`: 40 `set`s | 15.5 (12.7–19.3) | 5.3 (5.2–7.1) | 4.4 (4.3–10.2) | 95 (64–131) | 6.0 (5.6–7.5) |
| `recorders`: 1,000 of them | 10.8 (9.1–11.6) | 14.6 (14.1–23.1) | 1.9 (1.8–2.9) | 14.0 (13.7–18.3) | 1.8 (1.7–2.1) |
| `synapses`: 400 reads and 20 new static weights | 12.7 (10.9–13.7) | 95 (88–126) | 28 (23–43) | 143 (137–216) | 72 (55–90) |
| `image`: 784 rates | 17.8 (17.0–23.9) | 16.3 (15.7–18.5) | unchanged | 21.4 (20.7–26.0) | unchanged |
| `pixel`: one of those | 13.8 (11.2–16.2) | 4.2 (3.9–7.3) | unchanged | 6.2 (6.0–8.8) | unchanged |

The logs of `pong` and of 40 seeded scripts have the same text as before.

## What each change gains

| Change | `pong` with all changes but this one |
| --- | ---: |
| One connection's `source`, `target` or static `weight` is read without NumPy's calls. | 6.8 (6.5–7.4) |
| The search for a common factor of static weights ends at once if there plainly is none. | 2.3 (2.1–3.4) |
| A call looks only at recorders that have changed or recorded. This is all of the gain of `recorders`. | 1.9 (1.6–2.1) |
| To silence a silent `spike_generator` changes nothing. | 1.7 (1.6–2.6) |

The gain of `neurons` with `--out` is that of [patches](parting-edit.md#patches).

## What failed

Comparing feeds only where their reach is the same, and naming sections with fewer look-ups, gained nothing that could be measured on `image`. Nor did turning off Python's collector. Both were dropped.

## The floors, and the way on

- **`pong`.** Its loop takes 1.16 s against NEST's 0.70, and is nearly all Python. In a profile, 2,000 `set`s of one weight take three tenths, and 44,000 reads, 2,200 `set`s of generators and the 50 `Simulate`s each about a seventh. No function has more than 5% of its own.
  A `set` passes some 200 Python calls, which check and undo as NEST does, so half of NEST's time needs those layers in C++.
- **`image`.** About 55% is Python, which makes a table, a feed, a section and its draws for each generator in a dozen passes. Of the program's part, a quarter reads the edit's eight numbers for each generator as TOML, and a quarter makes the drives anew.
  Half of NEST's time needs a bank of generators as one section with columns, at both ends. Its streams must stay those of the single sections, or scripts get other noise.
- **`synapses`.** A new static weight builds all synapses again, which is 20 ms here and grows with the network. The engine would have to write the weight in place, where its record has the bits and the sums' grid holds.
- **With `--out`,** each `set` of a weight or a generator still works out the whole edit, in 1 to 2.5 ms.
