# Single weights, and smaller answers

**Problem.** After [cheap-calls](cheap-calls.md), NEST's `pong` was still slower than in NEST, and several times so with `--out`. A kept loop's `answers.log` dwarfed its record.
The aim was half of NEST's time. It is missed for `pong`, and `image` and `synapses` are still slower than NEST.

## Method

One core of a Zen 5 whose load was 100 to 160 on 32 cores, so times are about twice those of a quiet one. The machine counts no instructions. Medians and ranges are of three turns.
`pong` is in CPU seconds of all its processes, with the imports. The loops are milliseconds a call, from `bench/features/small_calls.py`. Its `game` makes the calls of `pong`.

| | NEST 3.11 | Before | After | Before, with `--out` | After, with it |
| --- | ---: | ---: | ---: | ---: | ---: |
| `pong` | 1.95 (1.71–2.01) | 2.08 (1.68–2.16) | 1.48 (1.48–1.56) | 4.66 (4.30–6.02) | 2.07 (1.88–2.28) |
| Its loop alone, wall seconds | 1.04 (1.01–1.16) | 1.92 (1.37–2.01) | 1.15 (1.11–1.28) | 8.7 (4.4–9.5) | 1.82 (1.56–2.47) |
| `game` | 18.8 (16.8–19.2) | 15.9 (15.3–16.2) | 10.7 (9.8–10.8) | 84 (69–120) | 16.8 (16.0–20.5) |
| `image` | 19.1 (18.9–19.8) | 35.9 (30.8–37.5) | 33.6 (28.0–34.2) | 50.5 (42.5–50.8) | 45.3 (44.0–54.8) |
| `pixel` | 14.1 (14.0–14.6) | 12.1 (11.8–12.8) | 12.6 (11.9–13.0) | 20.1 (16.9–21.0) | 15.1 (14.3–17.2) |
| `synapses` | 13.6 (13.3–15.1) | 33.1 (28.4–34.8) | 27.7 (24.8–30.2) | 97 (67–108) | 28.4 (27.5–32.5) |
| `answers.log`, beside 0.85 MB of record | | | | 5.43 MB | 0.57 MB |

## What each change gains

| Change | Gain by itself |
| --- | --- |
| One static weight is set in a *sheet* of its link's weights. The general way searched the whole link for a common factor. | All of `game` without `--out`. A `set` no longer grows with its link. |
| With `--out`, that `set` appends a [patch](parting-edit.md#patches). | The rest of `game` and `synapses` with `--out`. A kill loses no such `set`, however many there were. |
| [Events are packed](../docs/builders/formats.md#the-answers) in `answers.log`. | 9.5 times less. A spike and its summary take about 2 bytes, where their entropy is about 1.3. |
| A run with changes does without the fast bins of glibc's `malloc`. | `image` took 34 (29–34) in place of 38 (38–43). |

The sheet declines wherever the general way might find a new factor, so both give the same log, byte for byte.
A patch's weight replaces the pair's earlier one in the gain's `set`. To append it would have been simpler, but a hidden weight still counts for the grid of the sums.

## What failed

- Pausing Python's collector while the model is described halved its time, which is a tenth of `image`. The call was no faster.
- Reading learned weights ahead of a loop is not for kept runs. A later start may leave out reads, and would then ask for other stretches than it finds answers to.

## The floors, and the way on

- **`pong`.** Importing the package and NumPy takes about 0.2 s, and the script's own code about as much, so half of NEST's time leaves 0.5 s for all calls. In a profile of the loop, 44,000 reads and the 50 `Simulate`s each take a quarter, and 2,200 `set`s of generators a sixth.
  With `--out`, the 196 real changes of generators still work out the whole edit and rename a file.
- **`image`.** The same network with one changed rate takes 4.5 ms. The rest is 37 µs for each generator, of which Python has more than half, and no function of the program has 3%. It needs [a bank of generators](cheap-calls.md#the-floors-and-the-way-on) at both ends.
- **`synapses`.** Two thirds are the program's, which builds all synapses again for any new static weight. That also rests the input on its way on the old weights, so writing a weight in place needs its own rule for brief checkpoints.
- **One core for both.** After each request, the program spins for 0.5 ms. In a loop of requests on one core, that was most of the program's 44% of the time.
