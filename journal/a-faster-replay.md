# A faster replay

## The problem

On machines of 8 cores with 6 GB of weights each, replaying 15 to 20 s of model time took 45 to 100 s. That was the largest part of a lost machine's cost. A faster replay also lets a run store its slices more rarely. All weights had to keep their bits.

A profile of a real `resume` showed that the lanes took nine tenths of the replay's processor time. Reading the code showed a second cost, which only many machines have: all workers idled while one thread read a link and gathered all machines' spikes.

Unless a figure names another machine, it is processor time on a busy Emerald Rapids at 2.9 GHz, whose cores have other tenants. Runs there differ by a fifth, so `bench_replay`'s figures are the least of 42 short turns.

## The limit

The bits forbid fused multiply-adds. A potentiation of `stdp_pl_synapse_hom` then takes 53 vector operations, one of which is a division, and a depression takes 6. At 6 Hz, 92% of the target's spikes pair.

| For a delivery, at equal rates | Vector operations | Core-ns at two a cycle |
| --- | ---: | ---: |
| The arithmetic alone, with AVX-512 | 7 | 1.2 |
| The same with AVX2, at three a cycle | 14 | 1.6 |
| The new lanes with AVX-512, counted in their machine code | 17 | 2.9 |
| What they take, without the cost for each synapse | | 4.3 |

The rest of the 17 merges the two spike trains. A turn fetches the source's gap, the target's gap and a decay for each lane, and a delivery takes 1.5 turns. Each synapse also costs 5 to 9 ns in each stage, which is a third of the time with 4 spikes a stage.

## What was changed

| `bench_replay`, core-ns a delivery | 2,000 targets, 3 spikes | 12 spikes | 50,000 targets, 7 spikes |
| --- | ---: | ---: | ---: |
| 0.11.0, with AVX-512 and with AVX2 | 8.0, 9.5 | 6.3, 8.3 | 7.4, 9.4 |
| Only the lanes that potentiate are packed into vectors for that. Steps and places take 32 bits. | 6.2, 7.7 | 5.0, 6.6 | 6.0, 7.6 |
| Also: the source's trace is not packed, a tie's trace is worked out when it is needed, and the search for a first gap has no branch | 5.8, 7.3 | 4.7, 6.6 | 5.8, 7.6 |

**Looking ahead.** While the other workers claim rows, worker 0 opens the next link, reads its trains and gathers the next turn's spikes: see `Past::look_ahead`. That needs no thread and no channel, and still holds two links at a time. It costs the memory of a second turn's spikes.
With 48 areas on 64 machines, every machine hears all areas, and gets about 700 MB in some 1,500 hops. That is 10 to 20 s by calculation. **We have not timed this gain,** since it needs several workers and a real network. It gains nothing with one worker, or without blocks.

These three are calculated too:

- Neurons that feed no plastic synapse keep their spikes at home, and a source without spikes to share takes no byte. For the areas that saves a third of the bytes.
- A pair rule's trace travels in 13 bytes in place of 27, in a replay and in every load.
- Blocks whose neurons all have a [shortcut](shortcuts.md) are not read. That spares an eviction's survivors about 2 s.

## What it gains in all

Old and new ran in turns, with equal digests. Most of these models and seeds were not used for tuning.

| | 0.10.0 | 0.11.0 | Now |
| --- | --- | --- | --- |
| `bench_rank_weights`, 6 areas of a tenth on 8 ranks, 7 spikes; core-ns | | 10.0, 8.2, 8.0 | 6.7, 5.5, 6.6 |
| The same with 3 spikes | | 12.1, 9.4, 11.5 | 8.6, 8.2, 8.8 |
| 16 areas on 256 ranks, 7 spikes | | 10.0, 9.3, 9.7 | 8.3, 7.9, 8.5 |
| The same with 3 spikes | | 13.7, 14.9, 13.6 | 12.5, 13.9, 10.4 |
| A whole `resume` of 4 small areas with 103M learning synapses; seconds | | 32.4, 23.7, 25.0 | 22.3, 18.7, 24.3 |
| Of 10,000 × 2,000 synapses of `stdp_pl_synapse_hom` | 3.8, 3.2, 3.5 | 3.5, 3.3, 3.7 | 2.8, 3.0, 2.9 |
| The same with `stdp_synapse` | 3.5, 4.1, 3.2 | 3.6, 3.5, 3.8 | 3.6, 3.1, 3.0 |
| The same with triplets | 4.4, 4.2, 4.4 | 4.5, 5.0, 5.6 | 3.9, 4.3, 4.8 |
| Of 100,000 × 40 | 2.4, 2.5, 2.6 | 3.1, 2.9, 2.7 | 3.0, 2.6, 2.4 |
| `weights` of the 10,000 × 2,000 | 7.5, 6.2, 7.5, 6.0 | 7.7, 6.9, 7.9, 7.2 | 5.9, 6.2, 5.8, 6.0 |

So [keeping only the awaited spikes](silent-sources.md) had cost a tenth to a sixth with triplets or few synapses, and up to a quarter in `weights`. That command now looks for spikes to forget only once there is one for every 64 synapses.

On a real Zen 4 with a copy on each of 8 cores, `bench_replay` took 0.82 of the old time with 2,000 targets: 7.6 to 8.9 ns. With 90,000 targets it took 0.9, and 16 ns.

## The ratio that sets the cycle

`replay_time()` now says 0.6 of the time of delivering, and 1.1 with a declared rule. Those were 0.75 and 1.25.
On the real machines, the areas deliver in 16 to 23 core-ns for each learning delivery, and the benchmark suggests a replay of 8 to 11. The small areas here had a ratio of 0.47.
**One ratio cannot fit all models.** With only learning synapses, long rows and stages of 4 spikes, it was 1.0 here. With 40 synapses for each neuron it is above 2, but such a model's checkpoints are mostly whole.

## What lost

| Trial | Outcome |
| --- | --- |
| Reading the targets' gaps and depressing in one pass ([patch](../bench/lost_designs/replay-fused-depression.patch)) | A fifth slower with AVX-512. The ages are probably read back too soon after their store. |
| Fetching the targets in small portions between a turn's passes ([patch](../bench/lost_designs/replay-fetches-in-portions.patch)) | Up to 5% quicker with 1.5M targets, and 4 to 9% slower with 2,000. |
| 256 lanes, or 64 | Both about a sixth slower. 96 tie. |
| Computing each decay in place of the table | A sixth slower here, and a tie on Zen 4. |
| The gather instruction for the decays | 4% quicker here, and slower on Zen 4. |
| A table of decays that fits the first cache | No gain, so its misses were a wrong guess. So was a disabled store bypass, for the third time. |

These were counted through, and not built:

- **One source in all lanes, with the potentiations in levels.** It needs no fetch of the source, and a quarter fewer instructions. But its last levels are single vectors that wait for their own results, which takes most of that back.
- **A synapse's spikes across the lanes,** merged by permutations. It wins only if a stage has nearly 16 spikes, and not with AVX2.
- **Fused multiply-adds, with a check that the rounding is the same.** It saves 12 of about 85 operations, and several in a hundred vectors would fail the check.
- **Sending spikes only to the processes that listen.** Up to 256 ranks, each has blocks of all areas, and so listens to all.

## What stands in the way

- The merging takes more than the arithmetic, in every design that we counted.
- The cost for each synapse and stage. Taking the older slices through several stages at once would gain about an eighth at 7 spikes a stage. The targets' traces and the sources' spikes would have to outlive their stage.
- Pooled rows reach targets all over a process. On Zen 4 that doubles their cost once those leave the caches. Passes by ranges of targets may help with 8 to 16 machines. With 64, neighbouring sources already reach only about 5 MB.

The full tests found one loss in this work. The trace before a tie was no longer stored, but sought gap by gap, so 400,000 spikes in one step took minutes. It is now found by bisection.
