# Bug 366: a list that was set by position built another network than in NEST

**Mended in 0.6.0** by [a refusal with two ways out](../nests-result-or-a-refusal.md). The rest of this page is about 0.5.1.

**Found by.** It was a lead of a model that tested scripts beside NEST 3.10.

**How it showed.** After `GetConnections().weight = [...]`, the weights stood at other connections than in NEST.

**Cause.** Connections were ordered only by source. NEST goes by synapse model, and within one lists those between neurons by source, and then the devices' in an order that depends on the filters.

**Fix.** `nest/connection_order.py` gives that order. NEST leaves two things open. Its threads answer in any order: with two, 77 of 100 calls gave one and 23 the other.
And its sort scrambles one source's connections: from 24 of one model if it was built with Boost, and by `rand()` from 11 if not.

**What failed.** Refusing values that depend on either. That also refused every list that NumPy drew, for which any order is right, and so broke ordinary scripts that the manual offers.

**Where NEST has one order, it is given.** 246 drawn scripts gave NEST 3.10's sources, targets and weights in each of over 980 calls with drawn filters. They had several synapse models, devices, arrays,
`CollocatedSynapses`, and a `Connect` after a `GetConnections`. A third each had at most 23 connections of a model, had `use_compressed_spikes` off, or had several threads and asked for one target.

**Why the rest cannot be mended.** There one script has several results in NEST 3.10, so whichever is given here differs from some of NEST's.

- Threads: the same call in the same build gives either order, as above.
- One source's connections: NEST's `sort.h` was compiled both ways and given the 36 connections of `Connect(n, n)` among six neurons. With Boost, the first source's targets came as 1 4 6 2 3 5.
  Without, they came as 1 6 2 5 3 4, as 6 5 4 1 2 3 if anything in the process had called `rand()` once before, and as 6 2 1 5 3 4 after two calls.

A script that goes by position there gets the order of their making. The order of one chosen build could be imitated, with Boost as a dependency and a replay of every sort that NEST has made.
That was not tried: it would only move the difference to the users of other builds, and change the networks of scripts that rely on the manual's order.
