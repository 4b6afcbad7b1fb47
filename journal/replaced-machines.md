# Replaced machines

## The problem

A machine is replaced, its successor saves further steps and goes down, and the old machine comes back. If two other disks have stayed in the run, one of them still knows better, whatever befalls the other.
So every loss begins with a start that *rests on one disk*: one of two disks is replaced, or two of three. Release 0.7.1 called those losses limits, and a test demanded them. They are bugs 563 to 567.

[An earlier proof](votes-in-memory.md#three-limits-that-stay) says that nothing can end them. Its third step is too strong: a cut and a peer that is down do not always look alike. And a history that cannot be recognised can still be prevented.

## The ways

| Way | Rule |
| --- | --- |
| Knocks | A waiting machine on one of two disks calls the other's port four times a second. Even a refusal shows that it still has its address. After a second without any answer, it does not go on with a command that the other was given later. A start that rests on one disk waits 2 s, so a predecessor has noticed by then. |
| Leases | A launcher ends after `--timeout` without simulating, and pauses count. A new or rebooted machine is on probation for one unbroken `--timeout`. A step is reported only while two disks are past probation. |
| New secret | A start that rests on one disk is refused unless the secret is new. The old machines can then talk to nobody. |

All three include the rule of [bug 563](bugs/563-replaced-majority-goes-on.md), and the last two include the knocks.

`generation_simulation ways 10000` plays the same histories under each. They have 2 to 5 machines on 2 or more disks, with and without `--evict-after`, and a timeout of 60 s. The replaced machines were simulating, resuming or switched off,
and are cut off or paused. Their successors work for 1 to 180 s. Then one other disk is intact, lost, put back, or put back with its memory. The table counts the histories that lose a reported step, or have two sides that save.

| | 0.7.1 | Knocks | Leases | New secret |
| --- | ---: | ---: | ---: | ---: |
| 563: a replaced majority goes on | 138 | 0 | 0 | 0 |
| 564: its `resume` still waits | 413 | 0 | 0 | 0 |
| 565: two vouch for each other | 264 | 150 | 0 | 0 |
| 566: a snapshot with memory | 553 | 307 | 0 | 0 |
| 567: the old machine is resumed | 1,550 | 1,312 | 400 | 0 |
| Any other | 0 | 0 | 0 | 0 |
| Replacements that need an option or a new secret | 0 | 537 | 537 | 6,243 |
| Longest wait for the first report | 1.9 s | 3.6 s | 63.6 s | 3.6 s |

The launchers' agreement, the knocks' rule and the count of missing disks are the program's own code. Leases and secrets exist only in the stand-ins. The user always obeys a refusal, and a new secret is a cut that never ends.
So the last column shows that the rule asks in all cases that need it, and no more. Not simulated: shorter lists, scripts, clocks that drift, successors with a copied disk, and a snapshot that brings processes or the old secret back.

## What was chosen

**The knocks are built.** They store nothing, and leave every single crash or cut to heal by itself. They cost one more `resume` on two disks in two cases: the other machine crashes after a cut and before the run has simulated again,
or a `resume` waits while the other machine is still rebooting.

A simpler rule would let no waiting `resume` go on with a later, empty or rebooted machine. That would dismiss every start by hand with a new disk, also on a healthy network. The knocks first began only when the ranks named a missing peer.
That takes a second, and the script of bug 566 replaces its machine within two, so it still failed. They now begin as soon as no interval passes, and the wait of 2 s closes the rest.

**Leases are not built.** After every reboot of all machines, nothing would count as saved for 300 s, and a short run could not finish sooner. They also leave 567 open.

**The new secret is the way to end the rest,** and is not enforced yet. It changes the documented command for one lost disk of two, and so most fault tests. The start already says when it rests on one disk, and advises a new secret. Enforcing that needs:

1. A few bits of each secret that the run has had, in `run.json`. More bits would let a reader confirm a guess.
2. A refusal where `Gathering::rests_on_one_disk()` holds for a list of several machines, and the secret is among those.
3. An answer for a successor that brings a *copy* of the old folder, since that counts as a second disk.

A user who gives the new secret to the old machine still takes steps back, but no boot script does.

## What no rule can end

These arguments have not been checked by a second reader.

- **The user chooses the old machine.** Machine B is replaced by B', and A then loses its disk and memory. The user gives A and B whatever a rightful `resume` after the loss of A's disk needs. B was off since before B' existed,
  so both have the same disks, memory and commands as if B' had never been. They must go on there, and so go on here.
- **A snapshot brings a whole running machine back, with its secret and its clock,** and the other machine's clock has stood still too. Both are then exactly as they were when the cut began.

Only a witness outside the list could tell these apart.
