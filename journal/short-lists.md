# Thousands of short lists

## The problem

PyNN calls `Connect` once for each target. Its CUBA example thus became 8,000 projections of about 40 connections, and its `run` took 1.9 s against NEST's 0.7.
The program needed 1.3 s for the written model, of which it simulated for 0.08. A profile was flat: parsing, opening the edge file and checking, each once for every projection.

## Options

All times are from four cores of a busy Zen 5, over three runs.

| Version | The program alone, s | PyNN's `run`, s |
| --- | ---: | ---: |
| A projection for each list | 1.3 to 1.6 | |
| The same, with one opening of the file less and a remembered path | 1.2 to 1.3 | 1.9 to 2.1 |
| One projection for all | 0.34 to 0.41 | |
| Bundles of 128 lists | | 0.37 to 0.51 |
| NEST 3.11, in turn with those | | 0.60 to 0.72 |

Bundles won over one projection because a script may set weights between two calls. The program then reads the changed projection again, and that should not be the whole network.

## The price

The lists of a bundle share one gain, so weights that change by different factors are sent one by one. For 64 random scripts that set weights in seven ways, the potentials had the same bits with bundles and without.
A written model has no bundles, since its branches can change weights only by a gain. Nor have learning synapses, which are found by their projection's place.
