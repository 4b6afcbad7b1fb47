# New rates for many generators

**Problem.** The loop `image` gives 784 generators new rates before each `Simulate` of 2 ms. It should take half of NEST's time, and takes 1.6 times that time, or twice with `--out`.
This attempt looked for a small change that spares the [bank of generators](cheap-calls.md#the-floors-and-the-way-on). It found none, and changed no code.

## Method

The network is that of `bench/features/pynest_loops.py --loops image --neurons 4000 --indegree 100 --call-ms 2`, on one core of a Zen 5 whose load was about 130 on 32 cores.
The figures are CPU milliseconds a call, of the script and the program together, over 100 calls. Medians and ranges are of four turns. The last row is of three later turns, in which NEST took 20.5 (16.3–21.1).

| | Without `--out` | With it |
| --- | ---: | ---: |
| NEST 3.11 | 19.3 (18.4–27.8) | |
| spikemux | 31.7 (28.1–36.2) | 39.6 (39.3–45.9) |
| The floor: the script draws its 784 numbers, and sets none | 2.2 (1.5–3.6) | 3.1 (1.9–4.5) |
| One column: it sets them as `I_e` of 784 neurons | 5.3 (4.7–5.5) | 8.5 (7.3–9.0) |

So half of NEST's time leaves 10 µs for each generator, which takes 38. The numbers are 6.3 kB, and a call adds 64 kB to `changes.log`.

On two quiet cores of an EPYC, the wall times were 18.4 ms against NEST's 8.1, which is 2.3 times. [The performance page](../docs/performance.md#pynest-scripts) has those runs.

## Where the time goes

These are from single profiles. The script's parts include 3.6 ms of Python's collector.

| Side | Part | ms |
| --- | --- | ---: |
| The script, 19.6 ms | A table for each generator | 1.0 |
| | A feed for each | 5.7 |
| | A section for each, with its name and draws | 6.5 |
| | The edit's text | 2.9 |
| The program, 13.4 ms | Parsing the edit's TOML, and freeing it | about 4 |
| | Making and merging the new stimuli | about 2.5 |
| | Making the drives anew | about 4 |

With `--out`, the `set` works out the sections and the text for the [parting edit](parting-edit.md), undoes that, and `Simulate` works them out again. That is most of the difference.

## What failed

| Change | Result |
| --- | --- |
| Name sections without a `Counter` and without NumPy's scalars, and copy no window. | 33.2 (32.2–35.7), and 41.8 (36.7–47.0) with `--out`. The naming falls by about 1 ms, which the noise hides. |
| Compare a feed with the one before it, instead of hashing a tuple of its keys. | In one profile, the comparison cost what the tuple had. |
| Turn off Python's collector for the whole loop. | 27.9 (26.6–43.7). The collector is the script's, so a library should not stop it. |

## The way on

- The program alone takes more than half of NEST's time, so no change on the script's side can reach the aim. Packed columns would save the parsing at most, and leave the program at about 9 ms.
- One column and today's drives add up to about 9 ms, and 12.5 with `--out`. So a bank must also be one stimulus in the engine, whose drive takes new rates and streams in place. The reference and `changed_model` must then know it too.
- A script that goes on with a kept run must send the very text of its earlier edits, apart from comments. A new form of edit therefore needs a way to match the old form, or such runs are refused as another script's.
