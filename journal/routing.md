# Routing the exchange

After compression the number of messages is the cost. Figures are from `bench_bare_exchange` on a 32-core virtual
machine that was partly busy with builds, so compare within a column only. Those marked idle are the median and range of
three runs on an idle one (AMD EPYC, family 25).

## Between machines

64 processes as 64 machines, loopback TCP, 117 spikes each:

| Exchange | Messages a process | Bytes a process | Mean ms |
| --- | ---: | ---: | ---: |
| Direct, 28 plain entries a spike (one per thread) | 63 | 1,669,000 | 16.4 |
| Direct, one plain entry | 63 | 63,400 | 14.6 |
| Direct, packed | 63 | 15,400 | 11.2 |
| Stages of 8 | 14 | 12,500 | 3.2 |
| Stages of 4 (chosen) | 9 | 12,200 | 3.0 |
| Stages of 2 | 6 | 12,100 | 2.3 |

Loopback has no latency, which flatters radix 2. On 256 real machines a probe gave 7.5 ms for radix 4 and 8.8 for 2.

For counts that are no power of the radix there were two candidates. Sending to rank + d and receiving from
rank − d works for any count, but every link is then one-way: twice the sockets, and no frame comes back to carry an
acknowledgement. It was rejected unbuilt. The plan instead splits the machines into nearly equal groups, recursively.
Links go both ways except at a group's last member, and no machine sends more than 21 messages with up to 256 machines
or with 1,000.

The same plan walked backwards leads from anyone to any origin. Subscriptions and `all_to_all` needed no routing of
their own, and no further sockets.

## Within one machine

Shared memory, one spike a process, median µs for an exchange (`--spikes 1 --steps 1 --sources 2400`):

| Shape | 8 processes | 16 | 32, idle |
| --- | ---: | ---: | ---: |
| Direct | 3.6 | 7.5 | 22.7 (22.6–23.0) |
| Stages of 2 | 3.7 | 4.8 | 7.0 (6.9–7.1) |
| Stages of 4 (chosen) | 3.3 | 4.3 | 7.0 (6.9–7.4) |
| Stages of 6 | 3.2 | 4.3 | 9.0 (8.4–9.0) |
| By way of one leader | 4.4 | 8.8 | 33.7 (33.4–36.1) |
| A tree with 6 children a node | 3.8 | 6.8 | 13.6 (12.6–14.3) |

The guess was that over shared memory the direct exchange would win, since it has one hop. But a message costs about
0.4 µs and a stage only 0.7 µs. While the 32 shared their cores with other work, the tree (34 µs) seemed to beat stages
of 4 (38 µs); idle, it takes twice as long, and stages of 2 draw level with stages of 4.

When processes far outnumber cores, each wake-up costs and the fewest messages win: 256 processes took 3.1 ms in
stages of 4 and 1.5 ms in a tree; 64 took about 1 ms either way. So above 64 a run on one machine uses the tree.

## Entries

At 117 spikes among 15,625 × 15 positions the entropy is 1.55 bytes an entry. Elias-Fano would take 1.62 by
calculation. Rice codes take 1.59 with the block's count and length, but the usual interleaved form decodes one gap
after the other. Storing all low bits first and all unary parts after them has Rice's size and Elias-Fano's decoder:
4.4 ns (4.3–4.7) an entry to unpack and 18.5 ns (18.5–18.7) to sort and pack (`bench_blocks`, idle).

That looked like nothing, and was not: 30,000 entries on one thread took longer than delivering them on 48. So the
router can also hand out the blocks, and the workers unpack them.

## Two stages for up to 32 machines

On 32 virtual machines of eight cores, a hop takes 1.2 ms in the median and 2.6 at the 90th percentile, and a message costs
its sender under 0.1 ms. Equal runs differed by more than the routes did, so a throwaway build let them take turns every ten
intervals within one run. The stand-in is `cortex_4m` with a quarter of the synapses and the same spike traffic, which the
engine of 0.3.0 computes in 5 ms. Mean intervals in ms, with a standard error of 0.2 or less but in the second column:

| Machines that swap in each stage | Messages | Stand-in | The same, with a disturbed machine (± 1.3) | `cortex_4m`, on tiles |
| --- | ---: | ---: | ---: | ---: |
| 2, 4, 4, as in 0.3.0 | 7 | 13.7 | 20.4 | 14.2 |
| 8, 4 | 10 | 13.0 | 19.1 | |
| **4, 8** | 10 | 12.4 | 17.5 | 13.3 |
| 2, 16 | 16 | 12.5 | 17.2 | |
| Direct | 31 | 13.5 | 18.3 | 14.5 |
| Four hubs with equal shares | 1 or 10 | 14.4 | 21.4 | |

The first column and the last one's direct route spun for 20 ms, as described below. With the engine of 0.3.0 and the full model, where the slowest core is all that counts, three
stages and two both took 31 ms.

The wide stage belongs last: the median machine then has 2.0 ms of work left after its last frame, and 2.7 the other way round.
Larger runs keep stages of four, since they were not measured on machines of many cores and a one-core machine pays for each message.
`bench_bare_exchange --most-in-two-stages 0` has the old plan.

### What else was tried there

All of the exchange's own work, with packing, checksums, authentication and the calls that send, takes a machine 0.95 ms an
interval. Three more messages added 0.1 ms to that, and it fell to 0.64 when a core was free for the network's tunnel. The last
machine's spikes need 3.4 ms to reach the median machine, and 6 to reach all. So the time is the network's, and packing and
copying were left alone. Ways to wait, in turns as above, in ms:

| Setting | Stand-in, two runs | `cortex_4m`, on tiles |
| --- | --- | ---: |
| **Spin for 2 ms, then sleep** | 12.1, 12.1 | 13.3 |
| Idle workers spin for 30 µs | 13.2 | |
| The worker that reads the sockets never spins | 12.1 | |
| All spin for 20 ms | 11.5, 11.6 | 14.0 |
| Workers at idle priority, so that the tunnel gets a core at once | 12.1, and 12.7 with the long spin | |
| A yield after each stage's sends | 11.7, and 13.0 with the long spin | |

The long spin won twice on the stand-in and lost on the real model, so nothing changed. Unbound workers, and seven in place of
eight, were within the noise of two whole runs each.

## When a relay filters

A relay does not filter a sender's spikes if that could drop no more than a third of its
sources, or a tenth if they have been filtered before.
