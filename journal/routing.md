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
