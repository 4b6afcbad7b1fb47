# The exchange beside the computing

## The problem

In 0.2.1 an interval was computing, then exchanging, on one thread that also relayed. On real machines the full model waited
for 40 to 70% of its time. Early delivery began only in the last stage, since a relay that delivered held up everybody beyond
it, and it was all but off with several processes on a machine.

## The design

An exchange is a state machine that goes on whenever it is called. Workers call it between batches of about 16,000 deliveries,
and one that has nothing to do blocks for all. There is one `deliver()` for each exchange, which reads spikes as they come.

- **One delivery, not one for each part.** Parts that all workers begin together need a meeting each, and a host's parallel region
  cannot be left for that. Now each worker follows a growing list of parts. The canonical order then works too.
- **Parts are made when a worker runs out of work,** not when a frame comes. Rows are best read in the order of their sources,
  so few large parts beat many small ones.
- **Workers share the unpacking and sorting** of a part, and read the lists side by side. The last worker to contribute packs,
  while the others do what is due; 140 spikes take 3 µs.
- **Frames go down a machine's tree as they come,** once they hold 2 KiB.
- **Short intervals keep the old order,** with the exchange between two regions. Within one machine the new one needs eight times
  the spikes. The microcircuit on 4×8 had a real-time factor of 0.55 with the old order and 0.63 with the new, which is near the noise.

## Polling or a thread

RESULTS

## What failed

- **Blocking once all workers wait.** With rows shared by source, a worker that had a new part but had not woken yet counted as
  waiting. The others went to sleep, and left its deliveries in their lanes until the next frame. A test that holds a peer back
  until all else is applied found it. Workers now say for which part they have sent all.
- **No early delivery,** to get one sorted part, saved 1 ms of 17 on 256 machines and made the interval no shorter.
  [The tail](the-tail.md) has those runs.
