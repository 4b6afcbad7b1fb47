# Going on without a machine

The votes have since [left the disks](votes-in-memory.md), and a resume no longer evicts.

## The problem

A machine that was lost for good ended the run, although its neighbour held its checkpoint. Going on without it means
deciding who takes part, and two halves of a cut network must never both decide that they do.

## Where it is decided

| Place | For | Against |
| --- | --- | --- |
| The communicator shrinks | The survivors could keep their wiring | Every rank number, plan and table in the library would become changeable, and the evicted neurons need new wiring anyway. |
| **The launchers agree, and start new ranks** | The library learns nothing new: it is a `resume` on fewer machines. Ranks of another generation fail the transport's handshake. | All wiring is built anew. |

## How it is decided

The first sketch was Paxos among the launchers: two rounds, and promises on disk. It is not needed, because a generation
runs only when *all* its machines are in it. So the ranks' joining is the second round, and the rule is local to each
machine: a majority of the last generation that ran, and of each that it has entered since. This is dynamic voting, in
`src/launch/agreement/generation.cpp`.

The gossip of [0.2.1](starting-a-run.md) could not carry it. Up to seven machines formed a bare ring, which two missing ones
split, and only host 0 could settle. One roll call now serves the start, a machine's return and an eviction. Its price is what
the gossip had avoided, a link from the leader to every machine:

| Simulated machines | Cards from the mean machine, and the busiest: start | Eviction after 5 s | Late by, s: last machine, first |
| ---: | ---: | ---: | ---: |
| 256 | 32; 3,400 | 65; 8,400 | 0.5, 1.0 |
| 1,000 | 33; 13,500 | 63; 31,800 | 0.6, 1.0 |

(`generation_simulation large N`; the ranks there notice a silence at once.) Nothing is sent while the run goes on. Widening the
leader's calls step by step, as a search for a lower host must, had cost 1 s more. A machine without the model now asks
the leader first, so many empty machines get large edge files more slowly than from their neighbours.

The code did not shrink. The gossip and the meeting had 488 lines. The roll call, the meeting and what they carry have about 1,100.

## On 255 machines

`cortex_4m` for 600 ms on one-core virtual machines, with `--evict-after 10`, once. The first machine was destroyed after the
first save. The others named it 1.2 s after they stopped, started new ranks after 12.3 s, and simulated again after 34.2 s, to
the release's record. So the aim of 5 s past `--evict-after` is missed, with 24 s: the build took 19.7 s of them.
Only wiring that survives an eviction would meet the aim there.

## What failed

- **A vote outlived its disk.** A machine with an empty disk was given no vote from the start. But a leader could count a
  machine, which then ran in a rival generation, lost its disk, and followed the old proposal as a newcomer. Two of the first
  100,000 seeds found that, and none of 200,000 new ones after the mend.
- **The next command met the last one.** On 64 machines, a script began its next run while one slow launcher was still seeing
  its ranks off. All took that one's options, and refused their own. A launcher that has a report and waits for nobody is now mute.
- **A machine whose ranks hung waited for ever,** if the others finished before it heard that their generation had run.

## Choices

- **No recomputing after an eviction.** If two neighbours are cut off, one holds the only copy of the other's state. The run
  could go back to step 0 unasked, over a cut that may heal in a minute. It fails instead, and stays resumable.
- **Not built: wiring the next generation during the wait.** It would hide the build wherever `--evict-after` is longer than that,
  for twice the memory, and with no calibration. The build is long only on machines of one or a few cores.

## A majority with a silent member

One run of `half_of_the_machines_never_go_on` failed. Two of four machines were paused across a beat, so one still counted as present
when the other's second had run out, and the rest entered a generation of three that could not run. No result was at risk, but they
said that they were going on. The leader now leaves a host out only while all others have answered within two beats. No test forces
that timing.

The code now calls the roll call `Agreement`, and a card `MemberState`: a rank's join has a roll call of its own.

## When a machine counts for a majority

A machine counts once its ranks have joined all others, and they simulate nothing until that is on its disk. After the loss of its disk they must
do so again. One whose folder lacks the last save counts only once they have loaded it (bug 385).

## Calls and timers in 0.7.0

To find the leader, a launcher calls the first 2 machines, then 8, then 32, and then the rest at a slow pace.

When a majority meets again after an outage, it gives the missing machines `--evict-after` more, but at most 10 s. The launchers' timeout stands still while an eviction is possible, so it cannot forestall one.
