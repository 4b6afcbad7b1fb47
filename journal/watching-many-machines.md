# Watching a thousand machines

## The problem

With 0.10.0, 1,008 launchers on 63 machines lost 16 of them and never recovered. Five machines opened 0.8 to 2.5 million connections each, healthy launchers were evicted, and the dead were kept (bugs [2633](bugs/2633-a-storm-of-calls.md) to [2637](bugs/2637-a-flapping-first-machine.md)).
On one computer, 32 machines on links of 115 to 270 packets a second show the same. Three layers each answered trouble with more traffic: the launchers, the transport and the ranks' alarm.

## The launchers

| Design | For | Against |
| --- | --- | --- |
| One leader with slower calls | A small change | Its link still carries all machines. At a rate that a thousand can share, an eviction takes far longer. |
| A tree that passes states up | Few messages; nine machines stay a star | A slow inner machine makes its subtree look dead, and each loss needs a repair before the time is up. The clocks are lost with the root. |
| Passing on only suspicions, as in SWIM | Short messages | An eviction needs to know that half of the machines live, and nobody reports the far side of a cut. |
| **Three shuffled rings that pass on everything** | No machine is special, and a healthy one looks dead only if six links fail. | A message has a byte for each machine, and all machines do the counting. |

Only the last was built. What follows from it:

- **Stamps, not ages.** An age misses the time for which a message is under way, so on full links a dead machine's could stay young by going round. The members share a clock that only moves forward, and only a later stamp is news. The number of hops then adds nothing to the time after which a machine counts as silent.
- **Nobody leads.** Each member counts, and proposes 1 s after the one before it would have. That removed the rules for a leader that stands aside, for two leaders at the ends of a cut, and for all machines testing a cut.
- **A member with slow answers suspects itself,** as in Lifeguard. It calls past a machine only if the others have no fresh news of it either, and its cuts count at a quarter of the speed.
- **Whatever makes calls rare makes patience long.** A mere delay looks like a queue, so news lasts 5 s where answers are slow ([bug 2703](bugs/2703-a-slow-network-bars-evictions.md)).

| `generation_simulation large N`, an eviction after 5 s | Messages from the mean machine | From the busiest | Late by, s |
| --- | ---: | ---: | ---: |
| [One leader](generations.md), 1,000 machines | 63 | 31,800 | 0.6 and 1.0 |
| Rings, 150 machines | 173 | 190 | 0.7 and 0.8 |
| Rings, 1,000 machines | 179 | 194 | 1.2 and 1.0 |

`generation_simulation wide N` loses 16 machines on links of 60 or 200 packets a second, which lose one in 50, while three others flap. With 64 machines, the busiest link had 50 to 63 packets a second, and the eviction after 5 s took 6.6 to 10.4 s. With 1,000 it had 55, and took 9.0 and 10.4 s. 0.10.0 evicted nobody within 20 s with 64.

Once, 128 machines ran as processes on six cores, with `--evict-after 10` and four spares. The first one's link carried 500 packets a second, another was paused for 0.4 s in every 0.5 s, and four lost power. Just those four were evicted, after 12.8 s and 4,100 connections.

## What a capture of the slowest link showed

With the rings and one budget of dials, six of seven scripts passed. The last has six slow links with queues of 30 packets, and still lost a healthy machine, now while the new generation opened its links. Each step below was tried in this order, with one to three runs.

| Seen on the link of 120 packets a second | Change | Afterwards |
| --- | --- | --- |
| 80 knocks and answers a second, and every finder opened a link and hung up on it | A rank asks for few calls; a find is given 5 s; knocks slow down | Still cuts of 5 s |
| A connection stands for seconds after losses | Cuts at a machine with slow answers count slowly | No eviction, but no recovery in 40 s |
| A pause of three times the queue's delay keeps the link busy, and the queue at about 0.1 s | 16 times after the first 2 s, and it decays slowly | Went on after 36 s |
| Greetings and probes piled up behind a stalled one | No repeat while the link has unacknowledged bytes | 35 to over 40 s |
| Two idle links passed one packet a second, for 15 s | See below | 32 to 35 s |

The last was a wrong guess for a while: it looked like more congestion. But the kernel's batch of packets was larger than the whole queue, so each was dropped before it left, and each replaced connection began with the same batch. Small packets after a stall mend that, and [bug 1200](bugs/1200-lost-large-packets-cost-the-partner.md) with it.
About 18 s of what is left are the recovery's own collectives on that link.

## What it costs

- A machine sends about three times as many messages in a wait as a follower did. A message has about 1 kB among 1,000 machines, so the bytes on a link do grow with the machines, by 25 a second for each.
- Of more than nine machines, none is evicted in less than 2 s, and a cut link that nobody uses is not counted against either end.
- With round trips above 50 ms, an eviction comes 5 to 8 s late among 13 to 16 machines. At 200 ms, a dead rank is named after about 10 s, and was after 3 s ([bug 2704](bugs/2704-a-slow-network-names-healthy-ranks.md)).
- A process with many links notices the end of a cut later: after up to 50 ms for each link, and 2 s at most.
- After a stall with more than 1 KiB under way, a link makes a system call for each KiB for 30 s.
- A run without faults showed no cost beyond the noise. Four machines with 40,000 learning neurons and a save every 150 ms took 4.8, 4.9 and 5.8 s, and with 0.10.0 4.6, 5.2 and 5.5 s, on a busy computer.
- The start still has one leader that all call ([bug 2700](bugs/2700-the-start-has-one-leader.md)).
