# Who is up: one rule at every size

## The problem

Release 0.2.1 named missing ranks by hearsay: a process accused the peers that did not answer, and others passed that on.
Hearsay must be renewed, withdrawn and sometimes disbelieved. Above 64 processes it also took rings around late peers,
witnesses, an inference over the neighbours' graph and a search. That was 13 durations, and two paragraphs of limits
([the old entry](epochs-and-waiting.md) has their history).

## Options

| Option | Verdict |
| --- | --- |
| In a stall, every machine sends every other a datagram four times a second | Built for one process a machine, in the commit "Try a datagram from every machine to every other in a stall". Loses below. |
| Each rank's own sign of life travels along the links, and datagrams go only to ranks that nobody hears of | Chosen. |
| The same without datagrams, calling those ranks over TCP | Kept for networks that block UDP. A machine that is cut off then dials all others, and keeps those links. |
| Signs in datagrams too | Not built. They outgrow a packet at 700 ranks, and a cut that stops only TCP would look like healthy machines. |

`bench_large_run --seed 7`, one process a machine, in virtual time. A time counts from the fault, up to 0.2 s before the run
stands still. Packets are those that the busiest machine sends until then.

| | Machines | Release | All to all | Chosen |
| --- | ---: | ---: | ---: | ---: |
| A paused machine is named after | 256 | 0.94 s | 1.20 s | 1.61 s |
| | 1,000 | 0.91 s | 1.20 s | 1.65 s |
| Packets for that | 256 | 141 | 1,111 | 314 |
| | 1,000 | 233 | 4,145 | 511 |
| Both sides of a cut around one machine are named after | 256 | 1.43 s | 1.20 s | 1.58 s |
| | 1,000 | 1.32 s | 1.20 s | 1.62 s |
| Links during that cut; in the run's last phase | 256 | 74; 114 | 14; 14 | 14; 14 |
| | 1,000 | 197; 498 | 23; 23 | 23; 23 |
| Packets in 5 s of a healthy run with intervals of 0.6 s | 256 | | 3,382 | 909 |
| | 1,000 | | 11,245 | 1,258 |
| Datagrams among those | 1,000 | | 9,990 | 0 |

All to all is 0.4 s quicker. But it cannot tell a slow interval from a fault, so a slow run of 1,000 machines pays 2,000
packets a second each way, and a long wait 4,000. At the tens of microseconds that a packet costs a one-core machine, that is a
tenth of its core or more, also on the machine that all are waiting for. And it is not as simple as it sounds: with several
processes on a machine, somebody must speak and listen for it while its first is paused, and cut links and slow ranks still
need words of their own.

The price of the chosen design is that a plain pause is named 0.7 s later than in the release, and that a probe has two bytes
for each rank. In return the time hardly depends on the fault:

| Fault | Layout | Runs | Named exactly after |
| --- | --- | ---: | --- |
| 2, 3, 10 or 128 scattered machines cut off together (`--scattered`) | 256 × 1 | 20 | 1.45 to 1.55 s |
| 2, 3, 30 or 500 | 1,000 × 1 | 12 | 1.45 to 1.60 s |
| A process, a leader or a machine paused; a machine or half of them cut off | 1,000 × 4 | 5 | 1.50 to 1.68 s |

No healthy rank was named while those 32 scattered cuts healed. In the release that happened after one heal in eight of a small side.

On 256 one-core machines under `cortex_4m`, once each, from the standstill until the last machine's status file was exact:

| Fault | Last machine |
| --- | ---: |
| One paused | 1.71 s |
| One cut off, both ways or one way | 1.71 s, 1.67 s |
| Half cut off | 1.53 s |
| Three scattered ones cut off together | 3.43 s |

The order for that last cut took 4.4 s to reach all machines. Until it had, the sides could still hear of each other, and named the
ends of the links that were cut so far. They were exact 0.15 s after it had.

## Why it has this form

- **A rank speaks only of itself.** That it is slow, or the end of a cut link, is in its own sign. So a machine that was
  cut off has nothing false to tell when the cut heals.
- **Ages travel, not times or counters.** Each hop adds the measured round trip. Without that, a dead rank's sign would
  stay young by always being under way.
- **Knocks are shared** among the ranks that hear of each other. Otherwise 999 machines would knock at one that may only be overloaded.
- **Only the caller keeps a link up,** so that it can hang up after an alarm. Before, both ends redialled, and such links stayed.

## Wrong guesses

- That a new echo shows a peer to hear. In a one-way cut between real processes, the deaf machine's first probe carried an echo
  left from an earlier stall. Its signs were believed a second into the cut, its neighbours took their links for cut, and the names
  were right only after 2.1 s. The fault simulation had passed over 15,000 seeds with that. Signs now count as no newer than the last
  thing that their bearer heard.
- That an alarm rules out slow ranks. In one seed of 100,000 a lost probe raised one for a moment, in a long wait for a slow rank,
  and a process named its neighbour instead. Only an alarm in a wait's first second now holds that naming back.
- That both ends of a link should probe in every tick of an alarm. It nearly doubled the packets, for less than 0.1 s.
- That a stall should begin by probing all neighbours. Starting with only the awaited ones leaves a slow interval about one
  packet for each link.

# Who has a rank: numbers in place of clocks

The release ordered a machine's launchers by their start times. A successor whose clock was behind had to outwait its
predecessor, for 30 s. A sleeper that had never joined could not be refused on a disk's word, since a wrong clock would then have
refused a resume for good. And a verdict was doubted by its age, which a sleeper cannot know.

A launcher now takes a number above its predecessors' when it meets the others, with the clock as a hint for when all else is lost.
So one comparison is safe everywhere. A successor whose clock was three days behind had saved 300 steps after 0.4 s, and its predecessor
was turned away when it woke. A verdict lists the launchers that its origin knew, so it cannot bind a later one.

The wrong guess here was that a launcher which finds a higher number should always go above it. One that had slept through its
own replacement, in the middle of the meeting, then pushed its successor out. It now goes above only if the run answers it
within 2 s; otherwise its disk and clock decide, and a second try succeeds. And the numbers of the first meeting are not enough to go above: a
machine that had already rejoined once could not be replaced by one with a slow clock, until the answer held the newest epoch on the disk.

Another showed in 2 of the first 20,000 seeds with evictions. An evicted machine woke, and wrote its probe into a shared folder. Its epoch
was above the new generation's, so at the next recovery healthy processes took it for one that they had missed. An attendance now counts only
for its own machines.

Library code for both questions went from 1,668 lines to 1,273, beside 104 new ones for datagrams. Most of what remains is the
greeting between incarnations, which a communicator needs as long as it outlives its peers' restarts.
