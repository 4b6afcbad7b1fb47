# The independent check

The parts' own tests share the code's assumptions. `tests/promises` was written from the documents and the program's
behaviour alone: recorders log what each machine's user sees under faults, and a checker judges the merged histories.

## Choices

- **No end in sight.** A small model can finish before the first fault, or crawl on a loaded computer. So the run has a
  far end, is stopped by a signal after the last fault, and is resumed with an end just beyond. The reference is computed
  last, for that length.
- **The folder as the witness for `done_step`.** The first bound used the paused process's own status, and failed at once
  on honest runs: status is refreshed every 0.1 s, so it lags by many intervals. A process cannot have sent spikes from
  beyond a checkpoint that it has not begun, so its part files give a bound that rests on no status. On a real history
  with a checkpoint in each interval, it rejected `done_step` raised by two intervals, but not by one.
- **Power loss on one computer.** Each machine gets an ext4 image that is shut down without flushing. All machines lose
  power together, since otherwise the second copy hides a missing sync. With `fsync` replaced by a no-op through
  `LD_PRELOAD`, the first such loss broke four checks.

- **Beacons for a fault's edges.** On separate machines, the first check copied each fault's times from the tool that
  caused it, and after two alarms moved every end 0.1 s earlier. That was laxer than the promise at both ends: the last
  0.1 s went unjudged, and the 2 s counted from when the tool had finished, some tenths of a second after the first link
  went down. Now the machines send each other 40 datagrams a second. A cut counts from the last beacon on the first link
  that fails, to the last one lost on the first link that returns. The beacons' lags put all histories on one clock, and a
  pause is noted by the machine that it hits.
- **Cases beside scenarios.** Two lost disks, a full disk or a foreign peer do not fit a run that must go on through every
  fault, so they had been tried only by hand. Each is now a short script whose claims must also reject a wrong answer.
- **An earlier release as the reference.** The reference shares its equations with the engine, so a changed STDP history
  could have changed both alike. With `--earlier`, release 0.1.0 begins the run and computes the record to match.
- **Two machines of one address.** A paused process keeps its port, so no successor can start beside it on loopback. In the
  `waking` cases each machine has a network namespace, and a private router moves the host's address between them.

## What it found

| Finding | Outcome |
| --- | --- |
| Under MPI, a pause past the timeout ended the job 5 to 7 s late, in silence, and `status` briefly named every rank | Fixed |
| After a one-way cut among 16 machines, some still lacked missing ranks in `waiting_for` at 2.0 to 2.4 s (3 of 8 cuts) | Fixed: fewer rounds of probing, for up to 64 ranks |
| Nothing told the user at which step a recovery began | Each now prints "going on from step N" |
| With `--checkpoint-every never`, `resume` with an earlier end cut a finished record short, and exited with 0 | Fixed: refused with 2 |
| Under `srun --kill-on-bad-exit`, a dead rank left the state `stopped`, although nothing was saved | Fixed: `failed` |
| A second SIGINT within 1 s of the first was ignored | Fixed |
| A signal during a long build ended it after 2 s, not "at once" | The manual now says 2 s, and the case follows it |
| The limit on neurons times the longest delay was not in the manual | Added |
| With 75 processes on 6 cores of a loaded computer, one status sample named a healthy rank beside the paused one | Open. The recorder was not held up then, and the cause is unknown. It was 1 of 43 such pauses. |
| A rank that was restarted while another is missing is named too, by its own machine's `status`, until the other returns | Fixed. It had counted as still building, since 0.2.0 at least. `restart_while_a_rank_is_missing` shows it. |
| If a rank dies while another is missing, the machines report different done steps until the missing one returns | Fixed in bb8ace4, but for the next row. It was as old as 0.2.0 at least. `kill_during_a_pause` shows it. |
| If the paused rank is its machine's first and the dead one is on the same machine, the new rank can stay shut out: the machines then name wrong ranks, and may report different done steps | Fixed in 2994e72. It was as old as 0.2.0 at least. `kill_during_a_pause` shows it. [Details](#the-check-of-commit-bb8ace4). |
| After a timeout under Open MPI, the failed run's `done_step` can fall by one interval, with no recovery | Fixed in 016deb2. No release had it. |
| Among more than 64 processes, if a machine is paused while the run already waits, its ranks but the first can go unnamed for 3.5 s | Fixed in 35c9957. It came with 41e855c, and no release had it. [Details](#the-check-of-commit-41e855c). |
| For about 0.2 s of a recovery, a machine shows `running` at its own last save, which may be one behind another machine's | No promise is broken: the run goes on from the higher one. |

Two alarms were the check's own. A report's `first_step` belongs to the oldest of the commands that end together, not to
each machine's. And in several cuts every machine named every rank: the packet filter told callers apart by connection
tracking, which can keep an old caller when a port is used again, so one link probably survived. With a filter that notes
the caller at each SYN, the same program no longer did so in 16 cuts.

## The check of version 0.7.0

All long scenarios and cases ran on release 0.7.0. New ones add blocks, receptor ports, the new neurons and synapses, space, drawn synapses, bad and small disks, lost neighbours,
and scripts; some of these first ran on later commits. With the repeats, there were 74 histories with 2,012 faults, 155,000 answers of `status` and 36,000 reads, and about 230 runs of cases with 15,000 claims.
Every record, trace, delivery digest and learned weight that was compared was right, and no saved step was lost.

| Finding | Outcome |
| --- | --- |
| If the first machine has cut links to two others, both of those are evicted in its place. Where they hold the same state, the run exits with 3. | Open. A resume without the first machine goes on from the last save. |
| With the 2.3 times the weights that the manual asked for, a run lacked 1 MB after 6 links. It never stored a slice again, with 197 of 332 MB free, and the lack grew. | A link also holds the neurons' state. The manual now counts that, and the message names more room. With that room the case passes. |
| Of six machines, one is lost and two are restarted before its eviction. The five then wait until `--timeout`, and gave no reason. | Restarted machines have no vote by design. The log and the manual now say so. |
| A restarted machine said "building the network" all through its replay. | Reworded |

Three checks were outdated by documented rules. On two machines, one may exit when the other returns with a bad disk; the checker accepts that only with this reason in its last lines.
A branch from a crash within a save needs `--from-step`. And a replaced machine that wakes may give either of two true reasons, as long as it names its successor.
The yardsticks of cases no longer have a time limit, since three took over 120 s under load. One scenario never saw a rebalancing with the small `drawn.toml`, and was run with a larger copy.

These held when tried without a lasting test: 19 kills of the library's example under `mpirun`; scripts without `--out`, and with SIGTERM; files that were brought back after a loss;
a stop with `never`; a run without UDP; `status` during a frozen disk; and restarts with an empty `/dev/shm`.

The last repeat was on commit `2f512cbf`, with 15 histories, 468 faults and about 30 cases. A new seed there found the first row above.

### An hour of faults

Release 0.7.0 ran `steady.toml` for 73 minutes, with default saving and 1.04 GB of learned weights in slices. Four launchers had an ext4 image each, and shared three cores of a Zen 5
that other work loaded heavily. There were 40 faults, and no command gave up. The record and the weights equal those of a run on one process, which met no fault and was stopped and resumed once.

The faults' cells are the seconds from each fault until the run was where it had been.

| Age in minutes | 0 to 17.5 | to 35 | to 52.5 | to 70 |
| --- | --- | --- | --- | --- |
| A rank is killed | 34, 37 | 38, 23 | 52 | 38, 45 |
| A launcher is killed | 30, 22 | 43 | 30, 40 | 15, 53 |
| A disk is lost; † with 10 s down | 36, 35† | 38, 39† | 42† | 56† |
| The power is off for 10 s | 41, 46 | 54, 42 | 53 | 29, 51 |
| A pause of 10 s | 11, 11 | 11, 11 | 11 | 11, 11 |
| A cut of 10 s | 11, 11 | 11 | 11, 11, 11 | |
| The largest machine's memory in MB: median, peak | 585, 636 | 585, 639 | 590, 645 | 588, 637 |
| The fullest disk in MB: median, peak | 682, 1,014 | 669, 925 | 655, 883 | 664, 863 |

Memory and disk use did not grow with age. Six times the run said that saving took over 3% of the time, and at most 3.5%. Copies crossed the loopback, so this says nothing of a slow network.

## The check of version 0.4.0

Each run counted as it fell. Every record, trace, delivery digest and learned weight that was compared was the reference's, and no
saved step was lost. Two promises on waiting were broken, both already in 0.3.0.

| Finding | Outcome |
| --- | --- |
| After a run of under 0.25 s, `resume --evict-after` waited out its timeout. A machine gets its vote when a helper process sees its ranks joined, and that looks four times a second. | Fixed: the launcher looks once more at the end. `evicting_after_a_short_run` shows it. A crash within those 0.25 s still leaves no vote. |
| A waiting rank that got no core for 0.4 s said that the wait was over, and showed `running` for 0.8 s. Its own pause begins the alarm anew, since all signs of life are old then. | Fixed: ranks that it had named stay named. `waiting_rank_that_loses_its_core` shows it. |
| Such a pause before the first naming still puts that off by 0.8 s, which can pass the 2 s of promise 4. | Open. The alternative is to name healthy ranks. |
| A resume that times out before all machines have come leaves the earlier state, `stopped`. | Left: the folder is as the stop left it. |

The second finding came from `faults_among_hubs`, which had once failed under load. With 65 machines on four cores, the witnesses last
showed `running` 1.2 to 1.3 s after a pause in five tries of six, and at 4.2 s in the sixth. With busy loops on those cores, threads queued for 2 to
3.8 s, and five tries of six took over 2 s. The wrong first guess was that a slow disk held up the status file. A `delays` scenario that ran
beside the experiment then failed two timed checks, and its history had the cause: `status` itself took 0.5 s on all three
machines, and one said "the wait is over" in the middle of a cut. The first failure kept no history, so that it had this cause is likely, not proven.

### Choices

- **Holding one thread.** SIGSTOP holds a whole process, and a busy loop beside a worker delays it only by chance. `ptrace` holds one
  thread at any instruction, while the other workers take its tiles and rows.
- **A plan in place of a conductor.** Each separate machine draws the same list of faults, and causes its own when `status` shows
  their steps as saved. The machines need no channel but the run.

### Sixteen virtual machines of four cores

They had local disks, a timeout of 20 s and recorders, and the time limits were judged. The program had both fixes. Cuts and power
losses came from outside, each after `status` had shown a new save.

| | `wide.toml`, doubled | `delays.toml`, four times | `tiles.toml`, five times |
| --- | --- | --- | --- |
| Checkpoints | Brief, every 1.5 ms; audit | Every 6 ms | Brief, every 6 ms |
| Processes, and workers in each | 16 of 4, 19 of 3, 32 of 2 | 16 of 4, 32 of 2 | 16 of 3 |
| Steps, status samples, reads | 69,310; 44,285; 20,843 | 59,190; 11,354; 5,123 | 6,960; 5,477; 2,483 |
| Kills, crashes, pauses, spells of held threads | 6, 6, 2, 2 | 4, 1, 2, 2 | 2, 2, 1, 1 |
| Empty or damaged disks | 6 | 3 | 2 |
| Cuts, evictions, power losses of all | 2, 1, 1 | 2, 1, 1 | 0, 0, 0 |
| Verdict | Passed | Passed | Passed |

Two more runs were to show a rebalancing, and failed to: no neurons moved, in the second although a machine was slowed for 70 s. Presumably
so small a model waits for the network nearly all the time. The slowed machines went on waiting for a move and never resumed, so
neither run finished. What was read of their records was right. A [later run](#the-check-of-commit-657d158) with a larger model did move them.

### On one computer

Ten scenarios ran at a load of 15 to 180 on 32 cores, with the first fix only: eight with time limits, four privileged, and three begun by 0.2.1 or 0.3.0.
They had 47 kills, 83 crashes, 40 pauses, 18 cuts, 7 power losses, 24 empty, old or damaged disks, 3 evictions, 4 moves and 19 stops, and gave
15,688 status samples and 4,428 reads. Eight passed, and one failed as told above. The other alarm was the check's own: it compared a
migrated run's weights with those of today's model, and their export equals that of 0.2.1's own run. Of the cases' 6,191 claims, 6,188 held; the three others lacked their model file in a copy of the
check, and held in the tree.

Of the expectations that were replaced in other tests since 0.3.0, two had become weaker, and were made as strict again: the keys of a
rehearsal's report, and the bases that a simulated run without replays may leave.

### The check of commit 58d46a0

Each run was made once, and no check failed.

On one computer, the scenarios `replaying` (privileged), `tiles` and `evicting` (with brief checkpoints) passed with a new seed. The short cases
and those on mixed delays, branches, brief checkpoints and folders of 0.2.1 and 0.3.0 held all 423 claims. `faults_among_hubs` then held all 16.

Two of the three runs on sixteen virtual machines of four cores were repeated, with the time limits judged.

| | `delays.toml`, four times | `tiles.toml`, five times |
| --- | --- | --- |
| Steps, status samples, reads | 80,400; 11,818; 5,324 | 6,960; 4,563; 2,037 |
| Kills, crashes, pauses, spells of held threads | 4, 1, 2, 2 | 2, 2, 1, 1 |
| Empty or damaged disks | 3 | 2 |
| Cuts, evictions, power losses of all | 2, 1, 1 | 0, 0, 0 |
| Verdict | Passed | Passed |

For lack of time, the run of `wide.toml` was not repeated. So on separate machines this commit had no audit of deliveries, no one-way cut, and no
cut, eviction or power loss with brief checkpoints.

The other 13 of the 22 jobs on one computer ran once on the same program, started by the engine's author with the checker's unchanged scripts and a
new seed. All passed: the other scenarios, with MPI and rebalancing among them, and the long cases on harm to each disk, failing ranks and full disks,
evictions, waking machines and faulty links.

### The check of commit 657d158

Each run was made once, with the checks unchanged and the time limits judged, and none failed.

**On one computer,** at a load of 6 to 58 on 32 cores, all 14 scenarios passed in 20 long runs with a new seed each. Eleven were privileged, and
0.2.1 and 0.3.0 began two each. They had 113 kills of ranks and 14 of launchers, 161 crashes, 89 pauses, 48 cuts, 19 power losses, 57 empty, old or
damaged disks, 6 evictions, 4 moves and 40 stops. They gave 50,957 status samples, 11,110 reads and 191 judged waits. All 65 cases held
their 6,130 claims, with 0.2.1 as the earlier release. `short_hops` also held its 5 with 0.3.0. MPICH was not tried.

**Sixteen virtual machines of four cores** had local disks and a timeout of 20 s. Every fault was set off by what `status` showed or the run said.

| | `wide.toml`, doubled | `cortex_62k.toml`, doubled | `delays.toml`, four times | `tiles.toml`, five times |
| --- | --- | --- | --- | --- |
| Checkpoints | Brief, every 1.5 ms; audit | Every 150 ms; audit | Every 6 ms; traces | Brief, every 6 ms; audit |
| Processes, and workers in each | 16 of 4, 19 of 3, 32 of 2 | 16 of 2 | 16 of 4, 32 of 2 | 16 of 3 |
| Steps, status samples, reads | 53,240; 34,555; 5,782 | 80,000; 16,046; 2,644 | 112,070; 20,279; 9,473 | 5,880; 5,596; 911 |
| Kills, crashes, pauses, spells of held threads | 8, 3, 5, 3 | 1, 0, 0, 0 | 5, 1, 4, 2 | 2, 2, 2, 1 |
| Empty or damaged disks | 6 | 0 | 3 | 2 |
| Two-way and one-way cuts | 1, 1 | 1, 0 | 0, 1 | 0, 0 |
| Machines evicted across a further cut | 0 and 9 | | 1, 7 and 13 | |
| Power losses of all, moves | 1, 0 | 0, 2 | 1, 0 | 0, 0 |
| Judged waits | 14 | 2 | 6 | 4 |
| Verdict | Passed | Passed | Passed | Passed |

**Neurons moved between real machines.** The model has 1.4 billion synapses, so its machines really compute. Twelve busy loops ran on one machine
until the run said that it was moving neurons, which took 27 s, and then on another, which took 23 s. A kill struck the second move.
The run went on 2.0 and 2.9 s after saying so, and its 6,028,619 spikes and its deliveries were the reference's. The second machine kept
0.02 of a share for the last 65 s, although its loops had ended. The reference takes 24 minutes, so the run had a fixed end, and
the reference was computed beforehand.

Not tried on separate machines: a move with learned weights, an old disk, a replaced machine, a fault that outlasts the timeout, a wrong
secret, a branch, and a folder of an earlier release.

Commit 80e759a changed one function for AVX2 alone; its AVX-512 instructions, which all checks above ran, are the same. The engine's author ran all 86
jobs on one computer again on it, with the checker's unchanged scripts and seeds and with `SPIKEMUX_VECTORS=avx2`. All passed.

### The last check, on commit 356bcd6

Each run counted as it fell, with the time limits judged, and no promise was broken.

**On one computer,** at a load of 6 to 80 on 32 cores, all jobs ran twice: first with the check unchanged, and then with seven new cases and other
seeds. All 14 scenarios passed in 40 long runs. Twenty were privileged, and 0.2.1 and 0.3.0 began four each. They had 200 kills of ranks and 24 of
launchers, 330 crashes, 160 pauses, 96 cuts, 36 power losses, 93 empty, old or damaged disks, 13 evictions, 16 slowed machines and 74 stops. They gave
105,254 status samples, 25,183 reads and 342 judged waits. The 65 cases held their 6,130 claims, and then all 72 their 6,300, with 0.2.1 as the
earlier release. `short_hops` also held its 5 with 0.3.0, both times. MPICH was not tried.

Two new cases failed at their first try, by their own mistakes. `machine_that_recovers` took the report's `shares` for a list, and
`damage_to_a_growing_record` had a claim that a doctored `[0]` meets too.

Python's `traces()` and `weights()` were tried once, on a folder with each of 84 harms. Of 252 calls, 204 gave the intact folder's arrays, and 48 raised the
package's errors. The folder is too young for a sample of weights, so one of the three arrays is empty.

**Sixteen virtual machines of two cores** had local disks and a timeout of 20 s. Every fault was set off by what `status` showed.

| | `wide.toml`, doubled | `tiles.toml`, five times |
| --- | --- | --- |
| Checkpoints | Brief, every 1.5 ms; audit; traces | Brief, every 6 ms; audit |
| Processes, and workers in each | 16 of 2 by target, 19 of 2 by source, 32 of 1 | 16 of 2 by source, 32 of 1 |
| Steps, status samples, reads | 21,170; 15,827; 7,644 | 2,560; 2,764; 443 |
| Kills, crashes, pauses, spells of held threads | 6, 1, 5, 1 | 2, 0, 2, 1 |
| Empty or damaged disks | 4 | 2 |
| Two-way and one-way cuts | 1, 1 | 0, 0 |
| Power losses of the first machine, and of all | 1, 1 | 0, 0 |
| Judged waits | 10 | 1 |
| Verdict | Passed | Passed |

This commit had no eviction, no move or return of neurons, and no start of more than 16 on separate machines. What the check before left out there
was left out again.

**Commit f152623** pads the engine's rows of sums, and was checked on one computer only. At a load of 42 to 110 and with new seeds, the 20 long
runs passed, with 56,524 status samples, 14,050 reads and 165 judged waits, and all 6,305 claims held.

### The check of commit fb29012

It changes how static deliveries are added to a ring of sums. Each run was made once, with new seeds and the time limits judged, and none failed.

**Sixteen virtual machines of two cores** repeated both runs above. A third had static rows shared by target and no audit.

| | `wide.toml`, doubled | `tiles.toml`, five times | `delays.toml`, four times |
| --- | --- | --- | --- |
| Steps, status samples, reads | 18,910; 15,846; 7,604 | 2,560; 2,780; 454 | 53,570; 9,536; 4,483 |
| Kills, crashes, pauses, spells of held threads | 6, 1, 5, 1 | 2, 0, 2, 1 | 6, 1, 4, 1 |
| Empty or damaged disks | 4 | 2 | 2 |
| Two-way and one-way cuts | 1, 1 | 0, 0 | 1, 0 |
| Machines evicted across a further cut | | | 1 and 9 |
| Power losses of the first machine, and of all | 1, 1 | 0, 0 | 0, 1 |
| Judged waits | 12 | 1 | 6 |

**On one computer,** at a load of 5 to 45, all 14 scenarios passed in 20 long runs, with 51,914 status samples, 12,408 reads and 180 judged waits.
All 6,305 claims held.

Not tried: MPICH, a forced vector width outside `vector_widths`, and on separate machines a move of neurons, an old disk, a replaced machine, a fault
that outlasts the timeout, a wrong secret, a branch or a folder of an earlier release.

## The check of version 0.3.0

Each run counted as it fell. Every record, trace and delivery digest was the reference's, and no saved step was lost.

**The last check** ran on commit 600fc83, on one computer with a load of up to 110 on 32 cores. All 14 scenarios passed with a new seed
each: 10 with time limits, 6 privileged, 3 begun by release 0.2.1. Three had five times the neurons, to leave the cached ring of sums.
They had 65 kills, 107 crashes, 57 pauses, 30 cuts, 11 power losses, 24 empty, old or damaged disks, 5 evictions, 2 moves and 30 stops,
and gave 37,419 status samples and 13,580 reads. Of the 51 cases' 2,328 claims, 2,326 held.

**One try of `kill_during_a_pause` failed, and the cause is unknown.** Rank 6 was paused and rank 7 killed. Two seconds later all
machines were running, and advanced from step 1,290 to 2,265. So low a step suggests that the run had stood still until just before,
and that rank 6 was then woken or killed. The program sends no SIGCONT, and other tests were signalling processes on a computer whose
process ids wrapped around; but nothing proves that this was the cause. The case keeps no log and compares no record. The other 63 tries on this
commit held. The case now also claims that the paused rank is still stopped, which will tell the two causes apart.
The cause was very probably a hangup. When a shell ends, Linux sends SIGHUP and SIGCONT to each of its process groups that has a stopped
member, and those two signals to the paused rank give the same picture. So the tests now start every command in a session of its own,
and a failed case keeps its logs.

### What it found

| Finding | Outcome |
| --- | --- |
| A machine that had rejoined once could not be replaced by one with an empty disk and a clock that is behind. Release 0.2.1 could. | Fixed in 342ea9c. `replacements_with_slow_clocks` shows it. |
| On a machine that keeps no record, `spikes` and `traces` printed nothing and exited with 0 if a finished run's `report.json` was damaged or lost | Fixed in b6c54dc. `each_harm_on_each_disk` shows it. |
| If the lowest host of a resume has an empty disk, it does not know a stored `--evict-after`. The run then waits for a missing machine until the timeout. | Open. Giving the option again helps. |
| The first resume of a folder of 0.2.1 cannot evict | Open. A shorter list of hosts helps. |
| `status` shows a run that 0.2.1 is still computing as `failed` | Open. `resume` is refused, as it should be. |

### The earlier scenarios could not see the new delivery

No row of `bursting.toml`'s static synapses is long enough to be read in pieces. So `delays.toml` was written, and four
bugs were planted to see whether it reaches that code. One short run each:

| Planted bug | `direct` | `delays` | `delays --no-audit` |
| --- | --- | --- | --- |
| Rows kept for later outlive a rollback | Missed | Caught | Caught |
| An audit does not finish them at a save | Missed | Caught | Does not apply |
| A save without an audit drops them | Missed | Does not apply | Caught |
| A load drops the first step of the spikes in flight | Missed | Caught | Caught |

CI runs only the last column, since that is what users run. `short_hops` catches the second bug.

### Sixteen virtual machines with two cores each

They ran commit 5ae41e8 with local disks and a timeout of 20 s. Each run was stopped by a signal, finished on 35 processes, and
passed the checker with its time limits. Branches, hubs and the mishandled messages ran on one computer only.

| | `delays.toml`, traces, no audit | `jumps.toml`, begun by 0.2.1 | `delays.toml` with 5 times the neurons, traces; with and without audit |
| --- | --- | --- | --- |
| Processes | 16 of 2 workers; then 32 | 32 | 16 of 2 workers |
| Steps, status samples, reads | 106,130; 11,972; 2,142 | 36,580; 4,384; 245 | 75,560; 16,085; 2,623 |
| Kills, pauses, cuts | 3, 3, 3 | 2, 3, 1 | 3, 2, 0 |
| Empty disks, damaged disks | 1, 1 | 1, 1 | |
| Power losses of one machine, and of all | 1, 1 | 1, 0 | |
| Evictions | Machines 0, 5 and 9 across a cut; then 1. All woke, left, and were taken back. | | |
| Moves | | | 1, after 60 s with a machine at half speed; a kill struck it |
| Simulating again after a kill, a cut, a machine's return | 0.33, 0.29, 0.77 s | 0.30, 0.39, 0.66 s | |

With `--evict-after 9`, the others went on 12.2 and 12.3 s after the fault was begun. In the audited run, two machines that were
slowed for 25 s each caused no move.

### The check's own failures

| Failure | Cause |
| --- | --- |
| `balancing` waited in vain for a fourth move | It slowed a machine that it had just slowed twice. It now takes them in turn. |
| `evicting --earlier` never began, and `balancing --earlier` was broken off | Release 0.2.1 was given `--evict-after`, and its folders keep `--shares equal`. |
| `evicting` on 7 machines could not finish | Its last layout has 5 processes, which the program rightly refused. |
| With a random clock for each command, two `waking` cases saw a machine name its own ranks | Presumably `status` had another clock than the ranks of its machine. Both pass on one clock. |

### Tests that were replaced since 0.2.1

All changed and deleted lines in `tests/` were read. No limit, seed or count of seeds of a fault test was loosened, but for these:

| Test | How it was laxer | Outcome |
| --- | --- | --- |
| `Epochs.ASuccessorWhoseClockIsBehind...` | Its replacement is handed the higher number, and nothing tested who picks it. That hid the first finding. | An opt-in case covers it. |
| `Sleeper.DoesNotPassAnOldFailureToALaterJob` | Its replacement has no failure that is heard second-hand. | Brought back |
| The links of a long cut, in `LargeRuns` | 100 machines in place of 256 | Brought back |
| `Formats.MutatedFiles...` | No part of format 1 | Brought back |
| `Gossip.*` | Deleted with its subject. A machine of 150 may now send 300 messages in the mean, and the busiest has no bound. Nothing tried a newcomer with other options. | The first is as designed: the lowest host hears from all. An opt-in case covers the second. |
| `Links.ComeBackAfterARestartWithNothingSent` | Only the called end restarts. | As designed: the end that opened a link keeps it up. |
| `Liveness.ARestartedRankIsHeard...`, `Status.*SavedStep*` | The saved step may fall in a recovery. | As designed; `saved_never_goes_back` is unchanged. |
| A lone `resume` of a finished run | It must name the end. | As designed, with an upgrade step |
| `an_overflow_on_one_rank...` | It ignores lines that tell of a wait, in every build. A needless wait would pass; a second error message would not. | Left |
| `fault_simulation` | Moves and evictions take some of the faults of the same 3,000 seeds. | All 16 planted bugs of `tests/simulation` were caught on 91b7c7d. |

## The check of commit 35c9957

It ran on commit 35c9957, version 0.2.1, whose one change to the program bears only on runs of more than 64 processes. Each run
counted as it fell. Every record and delivery digest was the reference's, and no promise was broken.

**A second paused machine is named in time again.** In the eight tries of the check before, all its ranks were named within 1.7 s.

**Sixteen one-core virtual machines** with local disks ran `bursting.toml` routed, on 85 processes with uneven shares, with a save
every 15 ms, `--audit` and a timeout of 20 s. The run was stopped by a signal, finished on 32 processes, and passed the checker.

| | |
| --- | --- |
| Steps, status samples, reads | 152,200; 35,098; 1,379 |
| Kills, pauses, two-way and one-way cuts, power losses, emptied disks | 7, 15, 3 and 2, 1, 1 |
| Waits after a kill in a pause or cut, and those that broke promise 4 | 4, 0 |
| Second pauses without a kill, and those that broke it; the last wrong answer | 5, 0; after 1.74 s |
| Longest that anybody was named after the last pause or cut ended | 0.40 s |

**On one computer,** eight long, privileged scenarios passed with a new seed each: `crowd` on 1, 5, 9 (twice), 16 and 25 machines,
and `routed` twice on two. They gave 47,326 status samples. A ninth, `crowd` on 3 machines, never began: a scenario has ports for
15 ranks a machine, and the program rightly refused the overlap. All 31 cases, with 189 claims, passed once. On 25 machines, a rank
was again named for 2.6 s after a pause's noted end, probably because the scenario wakes it late.

Not repeated: direct routing, MPI and Slurm in the long scenarios, replaced machines, and a power loss of all separate machines.
The new limit in `docs/promises.md`, on 50 or more processes a machine, was not tried.

**69ba7e3 closes the gap in `name_both_ends`.** Seven real histories on two machines, with a cut link each, raise no alarm. With either
machine's done step raised to one interval past what both have written, it rejects 14 of 14; before, 7. In a two-way or one-way cut
of a machine, as opposed to a link, that one interval still passes. The commit broke a row of `test_checker.py`, whose far
machine had written only step 60 while the other showed 75 as done; 6d6e335 corrects the row.

## The check of commit 41e855c

This was version 0.2.1 before its last fix. Each run counted as it fell. Every record and delivery digest was the reference's,
and no recovery began before a saved step. Both findings of the check before are fixed, but a second paused machine is now named late.

**Sixteen one-core virtual machines** with local disks ran with `--audit` and a timeout of 20 s. They saved every 15 ms with
the first layout, and by `auto` with the second. Each run was stopped by a signal, and finished on 32 processes with uneven shares.

| | Routed, `bursting.toml` | Direct, `wide.toml` |
| --- | --- | --- |
| Processes | 72; then 85 uneven | 41; then 35 uneven, with 2 workers sharing by source |
| Steps, status samples, reads | 454,480; 85,063; 3,276 | 88,440; 67,409; 2,683 |
| Kills; those during a pause, during a cut | 21; 12, 3 | 21; 12, 3 |
| Pauses | 28 | 20 |
| Two-way and one-way cuts, one of them past the timeout | 6, 3 | 4, 3 |
| Power losses of one machine, and of all | 1, 1 | 1, 1 |
| Emptied disks, replaced machines | 2, 1 (the first) | 2, 1 (the second) |
| The checker's verdict | Passed | Passed |
| Waits after a kill in a pause or cut, and those that broke promise 4 | 19, 0 | 19, 0 |
| Second pauses without a kill, and those that broke it | 4, 1 | None |
| Longest that anybody was named after the last pause or cut ended | 0.63 s | 0.72 s |

Separate scripts judged the last three rows, the first two of them from 2 s after each change. A kill starts that time anew: the
machines show `running` for a moment, and then name the paused ranks again.

**On one computer,** 34 long scenarios ran with a new seed each, on 6 or 8 cores, and all passed. 31 were privileged, and release
0.2.0 began 8. They included every scenario, both MPIs, `srun` with and without PMIx, a run on two machines, and 75 processes
on 1, 9, 16 and 25 machines. They had 144 kills, 285 crashes, 151 pauses, 48 power losses, 102 cuts, 52 empty, old or damaged
disks and 53 stops, and gave 133,431 status samples and 22,289 reads. All 31 cases, with 189 claims, passed three times.

**A second paused machine is named late.** Run 75 processes on five machines, routed. Pause ranks 15 to 29, and 3.5 s later 45 to 59.
The others name the second machine's first rank in time, but its other ranks only after 3.3 s. The done steps agree throughout.

| 75 processes on 5 machines and 80 on 16, on one computer | Second pauses not fully named after 2 s | Longest |
| --- | ---: | ---: |
| bb8ace4 | 0 of 8 | 1.7 s |
| 41e855c | 6 of 8 | 3.5 s |

The likely cause, from reading `Reach::missing`: the second machine's first rank had become a witness in the first wait. The ranks
behind a witness count as reached until its word fades, even once it is silent, and 41e855c doubled that time.

**The fixes since bb8ace4.**

- With a machine's first rank paused and its second killed, all 12 tries on one computer and all 8 on the virtual machines
  showed the right name and one done step. The six `waking` cases and the replaced machines showed no harm.
- Each of the 1,295 falls of `done_step` had a recovery. Four runs under Open MPI had a pause past the timeout, and no fall after it.
- On one computer, the names were gone within 1.5 s of the noted end of 155 of 156 pauses and cuts. The other took 3.1 s, on 25
  machines. A scenario notes the end before it lists each machine's processes and wakes the ranks, which probably explains it.

**Three changes to the check** were reviewed against what they replaced.

| Change | Verdict |
| --- | --- |
| 0cfd7c6, `resumes_at_saved` | As strict on what is promised. Of 40,000 random histories, it newly accepts 1,288. None has a start below the save, a step other than the two saves, or a new fault before the line. |
| af7ab96, `name_both_ends` | As strict on promise 4, and laxer on promise 3 with two machines. One may now show step 90 as done while the other stands at 75 and has not begun the checkpoint of 90, so cannot have acknowledged it. No other check rejects that. In 228 waits of the check before, no done step passed any machine's `written_step`, so that bound would close the gap. |
| b305e01, reserved ports | It changes no judgement. |

## The check of commit bb8ace4

This was version 0.2.1 before its last four fixes. Each run counted as it fell. Every record and delivery digest was the reference's,
and no recovery began before a saved step. The fix holds, but promise 4 still breaks for one kind of overlapping faults.

**Two checks were replaced first.** `resumes_at_saved` now excuses a sample at exactly the step that the machine names within
1 s, with no fault in between. On two machines, `name_both_ends` asks that each stands still, at most one interval behind
the other. With these, all 48 histories of the check before pass, the three with false alarms included.

**Sixteen one-core virtual machines** with local disks ran with `--audit` and a timeout of 20 s. They saved every 15 ms with
the first layout, and by `auto` with the second. Each run was stopped by a signal, and finished on 32 processes with uneven shares.

| | Routed, `bursting.toml` | Direct, `wide.toml` |
| --- | --- | --- |
| Processes | 72; then 85 uneven | 41; then 35 uneven, with 2 workers sharing by source |
| Steps, status samples, reads | 497,490; 76,271; 2,901 | 108,100; 72,218; 2,797 |
| Kills; those during a pause, during a cut | 21; 10, 5 | 21; 10, 5 |
| Pauses | 18 | 18 |
| Two-way and one-way cuts, one of them past the timeout | 6, 4 | 5, 5 |
| Power losses of one machine, and of all | 2, 1 | 2, 1 |
| Emptied disks, replaced machines | 2, 1 (the first) | 2, 1 (the second) |
| The checker's verdict | Passed | Passed |
| Waits with overlapping faults, and those that broke promise 4 | 19, 0 | 19, 2 |

A separate script judged the last row, from 2 s after each change: every group that could talk had to show one done step, none
past that before the kill, and to name exactly the others.

**On one computer,** 46 long scenarios ran with a new seed each, on 6 cores, and all passed. 42 were privileged, and release
0.2.0 began 12. They included every scenario, both MPIs, `srun` with and without PMIx, runs on two machines, and 75 processes
on 1, 9, 16 and 25 machines. They had 199 kills, 397 crashes, 200 pauses, 66 power losses, 144 cuts, 72 empty, old or damaged
disks and 72 stops, and gave 191,116 status samples and 31,578 reads. The 30 earlier cases, with 171 claims, passed three times.

The new case `kill_during_a_pause` failed in all four runs, on one of its eight tries, for the reason below. With 452c03a it
fails on all four tries with `auto`. In three of the runs it also called three right answers vacuous, since a doctored `[0]`
is `[0]`; it now compares them as text.

**A new rank is shut out while its machine's first rank is paused.** Pause rank 6 of 10 on five machines, and kill rank 7.
The other machines then name 6 and 7, and keep the old done step. The machine of the two names nearly every rank, and shows
its last save: 0 against 41,235, in one try. This lasts until rank 6 returns, and the run then goes on.

| Paused and killed | Direct | Routed |
| --- | --- | --- |
| A machine's first rank and its second, on one computer | Broken in 8 of 8 | Broken in 2 of 8, the first try of each run |
| The same on the virtual machines | Broken in 2 of 2 | 0 of 2 |
| The other way round, or on two machines, on one computer | 0 of 8 | 0 of 8 |

The names were wrong in all 12, and the done steps differed in 9. The likely cause, from reading `Roster::consider`: only a
neighbour may replace a member of the current epoch, and the new rank's only neighbour is the paused one. So no recovery begins.

**`done_step` elsewhere.** It was never below `last_saved_step`, and `done_stays_behind` raised no alarm. Of its 1,539 falls,
three had no recovery; in the check before, none of 1,111. In each, a pause outlasted the timeout under Open MPI. The failed run
showed one more interval for a second, and then fell back. Presumably the abort wakes the paused rank, and once that is dead,
its step now yields to that of a rank that has ended.

## The check of commit 452c03a

This was an earlier state of version 0.2.1. Each run counted as it fell. Every record and delivery digest was the reference's,
and no recovery began before a saved step. One promise on `status` is broken, and four runs failed for the check's own reasons.

**Sixteen one-core virtual machines** with local disks ran with a checkpoint every 15 ms, `--audit` and a timeout of 20 s.
Each run was stopped by a signal at the end, and finished on 32 processes with uneven shares.

| | Routed, `bursting.toml` | Direct, `wide.toml` |
| --- | --- | --- |
| Processes | 72; then 85 uneven | 41; then 35 uneven, with 2 workers sharing by source |
| Steps, status samples, reads | 902,140; 71,962; 2,657 | 184,660; 53,853; 1,986 |
| Kills, those while another machine was paused, pauses | 14, 8, 16 | 14, 8, 16 |
| Two-way and one-way cuts, one of them past the timeout | 5, 4 | 3, 3 |
| Of these, with 2 or 3 machines cut off together | 6 | 4 |
| Power losses of one machine, and of all | 2, 1 | 2, 1 |
| Emptied disks, replaced machines | 2, 1 (the second) | 2, 0 |
| Simulating again after a lone kill, a cut, a machine's return | 0.28, 0.44, 1.5 s | 0.51, 0.59, 0.70 s |
| The checker's verdict | One alarm, its own | Passed |

**On one computer,** 47 long scenarios were started with a seed each, on 6 cores: 44 passed, two raised an alarm, and one
never began. Of the 46 that ran, 42 were privileged and release 0.2.0 began 12. They included every scenario, both MPIs,
`srun` with and without PMIx, runs on two machines, and 75 processes on 1, 9, 16 and 25 machines. They had 226 kills, 401
crashes, 195 pauses, 66 power losses, 144 cuts, 72 empty, old or damaged disks and 72 stops, and gave 188,554 status samples
and 28,784 reads. All 30 cases, with 171 claims, passed three times.

**Done steps differ while a missing rank holds up a recovery.** Pause one rank, kill another, and ask each machine. Those
that have begun the recovery show the last save that they know of, and the paused rank's machine shows that rank's last
done step. On 5 machines of 2 ranks, the steps differed 3 s after the kill in 12 of 12 tries with `auto` checkpoints (such
as 59,865 against 0), and in 1 of 25 with a save in each interval; for 0.2.0, in 12 and 3. Machines can also know of different
saves: in the routed run above, one showed 252,900 and the others 253,050 for 4.8 s. The checker does not see this, since
it judges waits only while a fault is the only one.

**The check's own failures.** The first two checks have since been replaced.

| Failure | Cause |
| --- | --- |
| `resumes_at_saved`, in the routed run above and in a direct `sixteen` | A recovering machine showed its own last save and then the common one, as the manual says. The second sample ended 4 and 19 ms before its "going on from step" was logged, and the check took it for an advance. Both runs went on from the saved step. |
| `name_both_ends`, in `routed` on two machines | The names were right, but the done steps were one interval apart. With two machines a cut link parts them wholly, and only those that can talk must agree. |
| `slurm` with `--privileged` never began | The scenario's private network hides Slurm from `srun`. |

**The fixes since ca43f09.**

- In the 16 kills during a pause above, all 12,727 samples from 2 s after a change named exactly the paused ranks. That
  includes four restarted ranks that were then paused themselves.
- With a rebuild of 10 to 15 s beside a paused rank on one machine, the new rank was named until its build ended, and not
  afterwards. If the paused rank is on another machine, the new one is named in only 8 to 50% of its own machine's samples
  while it builds, and not by the other machine. `status` from before the fix flickers too.
- `compare` exits with 2 for two unfinished runs without a save, and still with 0 for finished ones of duration 0 or
  without checkpoints.

## The check of commit ca43f09

This was an earlier state of version 0.2.1. Each run counted as it fell.

**Sixteen one-core virtual machines** with local disks ran with a checkpoint every 15 ms, `--audit` and a timeout of 20 s.
Each run was stopped by a signal at the end, and finished on 32 processes with uneven shares. No check failed.

| | Routed, `wide.toml` | Direct, `bursting.toml`, begun by release 0.2.0 |
| --- | --- | --- |
| Processes | 70; then 83 uneven | 40; then 19 uneven, with 2 workers sharing by source |
| Steps, status samples, reads | 239,450; 29,127; 1,271 | 114,020; 18,479; 820 |
| Kills, pauses | 3, 4 | 3, 4 |
| Two-way and one-way cuts, one of them past the timeout | 7, 4 | 3, 4 |
| Of these, with 2 or 3 machines cut off together | 9 | 5 |
| Power losses of one machine, and of all | 2, 1 | 1, 2 |
| Emptied disks, replaced machines | 2, 1 (the first) | 2, 0 |
| Simulating again after a kill, a cut, a machine's return | 0.51, 0.74, 1.9 s | 0.50, 0.70, 1.9 s |

**On one computer,** 32 long scenarios ran with a seed each, on 6 cores. All but one were privileged, and release 0.2.0 began
7. They included every scenario but `slurm`, both MPIs, runs on two machines, and 75 processes on 1, 9, 16 and 25 machines.
They had 168 kills, 317 crashes, 129 pauses, 50 power losses, 128 cuts, 60 empty, old or damaged disks and 46 stops, and gave
150,303 status samples and 23,951 reads. No check failed.

29 cases with 170 claims ran three times. `waking_among_new_neighbours` failed in two of them, on the restarted rank in the
table above; a thirtieth case was then written to show that alone. The scenarios cannot find it, since they judge
`waiting_for` only while a fault is the only one.

Release 0.2.0 fails `slow_early_delivery` (it names two relays too), `waking_among_new_neighbours` (the woken machine stays) and
`waking_where_nobody_knows` (it says nothing). It passes the other four `waking` cases, so these do not test what 0.2.1 changed.

## On one computer, before release 0.2.0

Commit d4c3906 ran the 14 scenario settings below with three seeds each, on 6 cores a seed, and all 21 cases (108 claims)
three times. No promise was broken.

| Setting | Variants |
| --- | --- |
| `one_machine`, `sixteen` | With power losses; `sixteen` routed and direct, with cuts |
| `crowd` | 75 processes on 9 machines with cuts, and on one |
| `uneven`, `uneven_machines` | With power losses; each begun by release 0.1.0 (3793120); `uneven` also without `--audit` |
| `mpi`, `slurm` | Open MPI and MPICH on `wide.toml`; `srun` without MPI and with PMIx |

The 42 runs had 171 kills, 317 crashes, 175 pauses, 30 power losses, 60 cuts, 36 empty, old or damaged disks and 81 stops.
They gave 135,515 status samples and 20,549 reads of the record. `uneven` also passed under the thread sanitizer.

Five runs first raised an alarm that was the check's own:

- **A wrong rank.** In a storm, a pause struck while the first machine was starting. Its three ranks were missing from the
  list of pids, so the pause of rank 36 was noted as 33. With that number corrected both histories pass, as do new runs.
- **A fall taken for a rollback.** `resumes_at_saved` took the moment of recovery in the table above for a start before a
  saved step. It now excuses a fall to the machine's own last save if, before that machine advances, exits or starts again,
  it says that it goes on, and never from below the save. Reviews rejected three versions as weaker: they took any later
  such line, one from before the fall, or one after an exit during the sample. All histories were judged again by the present one.
- **Three Slurms at once.** `srun` twice failed to launch a PMIx step, and exited with 0; spikemux never started. The three
  had the same job numbers, from which PMIx and Open MPI name files. With different numbers, all three seeds pass.

Every command in the README and `docs/` that fits one computer was run, at commits from c77b819 to 257e04e, and worked.
Left out were `scripts/test` and `scripts/lint`, `scp`, `sudo apt-get`, `plot_sweep.py` and `pip` with build isolation. The
benchmarks ran at a small size, or for their first 8 s.

## On separate machines, before release 0.2.0

Commit d4c3906 ran on sixteen one-core virtual machines with local disks, with a checkpoint every 15 ms, `--audit` and a
timeout of 20 s. Halfway, all machines were frozen and lost power, and came back with the second layout. At the end each run
was stopped by a signal, and finished on 32 processes with uneven shares. Each ran once, and no check failed.

| Routing | Model | Processes | Steps | Status samples | Reads |
| --- | --- | --- | ---: | ---: | ---: |
| Routed | `wide.toml` | 19 uneven, with 2 workers sharing by source; then 70 | 256,380 | 15,246 | 649 |
| Direct | `bursting.toml`, with a burst every 14 ms | 40; then the 19 | 162,720 | 18,953 | 814 |

Each run also had 2 kills, 4 pauses, 4 two-way and 4 one-way cuts, 2 power losses and 2 emptied disks. In the direct run, the
first machine was then replaced by a new one; in those 44 s the others timed out and were resumed. The run simulated again
within 0.32 s of a kill, 0.74 s of a cut's end, and 2.1 s of a machine's return.

The beacons found all 16 cuts, each 3.96 to 4.07 s long for a planned 4 s. They also showed that the clocks differed by up to
0.13 s, more than the 0.1 s that the first check had allowed. With one rank removed from a status sample in a cut's last 0.1 s,
the direct run's history was rejected.

## On separate machines, before release 0.1.0

Sixteen one-core virtual machines with local disks ran 40 processes of 2 threads, with a burst every 14 ms, a checkpoint
every 15 ms, `--audit` and a timeout of 20 s. After the faults each run was stopped by a signal, and finished on 32
processes. The first run used commit e8478d6 and chosen faults; the others used d6d0fc6 and random ones, but for the
replaced machine.

| Run | Steps | Kills | Power losses | Two-way cuts | One-way cuts | Pauses | Empty disks | Status samples | Reads |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Routed | 98,400 | 1 | 2 | 1 | 2 | 1 | 1 | 3,644 | 236 |
| Routed | 275,910 | 4 | 5 | 5 | 5 | 6 | 4 | 16,597 | 1,050 |
| Direct | 62,030 | 7 | 5 | 1 | 8 | 4 | 4 | 9,181 | 571 |

Three of the power losses hit all machines at once. Eight empty disks were a power loss and a deleted folder, one of them
on the first machine. For the ninth, the first machine was replaced by a new one; that took 115 s, in which the others
timed out and were resumed again and again. Of the 35 faults that lasted over 3 s, 10 stopped the run at a burst. None
was aimed at a checkpoint, but one began about every 0.1 to 0.3 s.

All records and delivery digests were the reference's, and no recovery began before a step reported as saved. After a
kill, the run went on within 0.06 to 0.26 s, and `status` showed a new step within 0.55 s.

The first verdict had two alarms, each from one status sample that ended under 0.1 s before a fault's noted end. The noted
times are rounded to 0.1 s, and the clocks differ by tens of milliseconds. In one, the paused machine was itself running
again. In the other, a machine named every rank, as two more did while that cut was being healed; it fits links that
come back one by one, but that is not proven. With every fault's end moved 0.1 s earlier, no check fails.

## On one computer, before release 0.1.0

These "machines" were folders, ports and ext4 images on one loaded 32-core computer. The runs below came after the fixes,
with `--long --privileged`, and broke no promise. The kills and crashes include those in a recovery and in the final save.

| Run | Kills | Crashes | Pauses | Power losses | Cuts: two-way, one-way, one link | Disks: empty, old, damaged |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 16 machines, 37 processes, routed (4 runs) | 37 | 91 | 22 | 10 | 15, 9, 7 | 6, 3, 11 |
| 16 machines, 37 processes, direct | 14 | 22 | 9 | 4 | 6, 2, 2 | 4, 2, 2 |
| One machine, 4 processes | 20 | 9 | 15 | 3 | | |
| Open MPI, 3 processes | 3 | 5 | 6 | 3 | | |

One routed run had a burst every 5 ms; 9 of its 14 lasting faults stopped the run at a burst.

Tried once each by hand, with the reference's record as the result: a full disk, two disks lost, damage on the only disk,
more and fewer machines, shared and partly shared folders, swapped disks, and a longer `--duration`. A disk from another
run and an edited model were refused with status 2.

From a kill to simulating again, with 4 processes of 3 threads, three kills each, beside other work:

| Model | Building | Kill to `running` | Load average on 32 cores |
| --- | ---: | ---: | ---: |
| `cortex_62k` | 3.3 s | 1.2 to 1.6 s | 55 to 80 |
| `cortex_62k_stdp` | 3.2 s | 4.2 to 6.2 s | about 80 |
| `cortex_62k_stdp`, again | 3.3 s | 2.3 to 2.7 s | 45 to 60 |

## Spares, returns and the witness

The check knew the promises of 0.7.1. `churn.py` now changes who runs, and `member_checks.py` judges that.

| Question | Answer | What was wrong with the others |
| --- | --- | --- |
| How is "the witness names the step" judged? | The check reads the record ten times a second, and at the end of each outage before the run can reach it again. | A mark that comes before the swap shows for a millisecond, unless the witness is away. |
| Who knows which machines work? | `status`, which must name exactly those that do not save. A separate check demands a fault for each eviction. | The check cannot know which half wins a cut, or which machines a start makes spares. |
| What may end a command with status 3? | An *upheaval*: a rack, a split, or a second fault in an eviction. The run must then go on by repeated commands alone, from its last saved step. | Predicting each exit needs the layout of the copies. |
| A start that lacks an evicted machine | It must give up, and print the shorter list. That machine is then started. | An earlier load never started it, and called the run stuck. |

Besides doctored histories, two real violations were planted: disks and witness put back together, and a crash that the checker was not told of. Three checks caught them.

Small models keep no fresh slices, send none in the background, spread no record and seldom move. So the search also used a scratch build with other thresholds:
`fresh_at_once` 11, `longest_wait_for_slices` 0, a `RecordPolicy` of a few kilobytes, and a move to drawn shares every 12 to 40 intervals. The project has no such switch.
No history gave a wrong result or lost a step that the manual protects. They found [bug 2000](bugs/2000-a-start-with-spares-blames-them.md).

With that build, three checks objected to what the manual allows. They were left strict, since small runs of the real program hardly get there:

- `readers_answer`, while the first disk is refilled, or while old damage of a long record is still unread. The reader fails with a clear message.
- `done_stays_behind` in the closing round of a move, which comes before its checkpoint.
- `waits_are_said` during a move, where the wait is "during setup".
