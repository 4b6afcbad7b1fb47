# A second disk vouches

## The problem

A machine that waits for a restarted one may have been replaced meanwhile, and cannot know that by itself. Its successor has left a trace on every other
disk. If there is only one other disk, and that is lost or old, the run went on from the replaced machine's last step ([bug 54](bugs/54-woken-machine-is-the-only-witness.md)).

Release 0.5.1 refused this only among two *machines*, and only after the waiting one had stood still. A model that audited it showed both gaps on the real program.
A cut in place of a pause took the run from step 2400 back to 600. So did a pause among three machines, of which two shared a folder. With a backup in
place of the lost disk, the run said nothing.

Bug 54 had been called unfixable, because the harmless history and the harmful one look alike. That is true, but it only rules out an *unattended* recovery there.

## The rule

A machine whose ranks run gives a newcomer the terms only if a machine on another disk vouches: its folder is of this run, is not in doubt, and has a vote or knows the waiting
machine's last epoch. If all have answered and none does, the waiting machine exits with 3. A command that has neither started its ranks nor stood still is the operator's word, as is a newcomer in the waiting machine's own folder.
For the same reason the running machines of one disk do not evict the last other disk.

A vouching disk need not be free of a successor's trace. It only has to remember one, since the ranks then [give way](sleepers.md).

| Option | Outcome |
| --- | --- |
| Drop the test for a sleep, and keep the count of two machines | Three lines. It ended bug 54, but not the case of three machines. |
| Go by the states that the other machines last sent | The audit tried it, and it also stopped an ordinary recovery of three, probably since running machines send nothing. A state can also lie unread through the very pause in which its disk is lost. |
| **Ask, and count only answers to a question from after the newcomer came** | Chosen. Each member asks its next two machines, and four times as many at each tick, so one lost disk among many costs each a few messages. The terms carry the newcomer's own number, so they cannot reach its next launcher. |
| Hold the ranks back in place of the terms | By the time that ranks wait for their launcher, they have written marks to the emptied disk. |
| Let any two other disks do, even in doubt | Safe for one bad disk, and it would spare a `resume` when all but one machine reboot. But it takes steps back with two bad disks, where the chosen rule only costs a command. |
| Also demand that half of the machines remember | It would cover two replaced machines that vouch for each other beside a lost disk that held a majority. Each machine would have to call half of all. Not built. |

## What failed

The receiver first judged who shares its disk, by the members' locks in its own folder. `generation_simulation` got a story for this rule: 2 to 7 machines on
2 or more disks, of which one disk's machines are replaced and another disk is lost or put back. Four of its first 1,000 seeds went back a step. In their traces, one of the
replaced machines had just exited. Its lock was gone, so its last answer passed for another disk's. Now the *sender* says whether it shares the receiver's folder,
since both are alive then. The simulation had also forgotten across a generation that the run had several disks, which the program does not. After both mends, none of 9,000 seeds failed.

The first version also dropped the watch for sleeps, as a cut shows that no watch can suffice. But what it does see is worth keeping. A model that tested the program paused a `resume`
while that still waited for the others, replaced it, and saw it take the run from step 3300 back to 978. A machine that was put back with its memory took it to 600, where 0.5.1 had refused.

| Option for a paused `resume` | Outcome |
| --- | --- |
| Let its word last for `--timeout` of real time | Not built. A pause of up to 300 s would pass, and a model that loads for longer could never be resumed after all machines have rebooted. |
| Always exit after a pause | Not built. It breaks promise 4 with intact disks. |
| **A pause ends the word, and the machine asks for a voucher like any other** | Chosen. The watch has a thread of its own, so a slow disk is no pause, and one during the reading of the model counts. |

Two paused machines first did not vouch for each other after any pause. That failed the fault test in which both survivors stand still for 3 s beside a lost disk, so only pauses of over 5 s count there.

## What it costs, and what remains

- With two disks, a lost disk or a reboot takes one more `resume`. The loss of the only other disk is no longer evicted while the run goes on.
- Two stale disks beside a lost one are beyond promise 6: two machines on different disks that were both cut off and replaced vouch for each other.
- A `resume` that is cut off while it waits looks like one whose partners are late, so it stays the operator's word until its timeout.
- An operator who resumes the replaced machine in place of its successor takes the steps back. The message says so.
- A whole machine that is put back with its memory looks current. That is caught if the other machine was paused for over 5 s, but not if it was cut off.

## The notes that decide votes

The notes in `/dev/shm` had mode 666, so that a colleague who resumed the run kept them true. Any user could thus make an old disk pass as current. Each user now has private
notes, and one that others could have written counts as missing. A colleague's work still has to outdate them. So a later note of a start in the same folder puts the disk in doubt, but only
if its owner can write in that folder. Giving the notes the folder's mode would have been shorter, but a note that a colleague cannot write, as under an access list, would stay wrong.

## The rules of 0.7.0

- A disk can vouch if it is not empty, not a copy or snapshot, and its machine has not rebooted since it last took part. To tell, each machine notes its newest epoch in `/dev/shm/spikemux-vote-*`.
  The note must be there, and the folder must not be behind it. A note does not count if another user could have written it, or has started the run since.
- Unless the newcomer's own disk vouches, the launcher asks the other machines. Only answers to a question from after the newcomer's arrival count, because an
  earlier message may have lain unread while its sender's disk was lost. Before it gives up, it [asks the newcomer again](bugs/956-reboot-after-a-recovery-dismisses-a-machine.md).
- A `resume` that the user has just given needs no second disk, since it is the user's word that this machine has not been replaced. That word ends if the machine is paused.
- After a pause of more than 5 s, a machine is stricter until the run simulates again. If the only other machine was restarted, that one cannot vouch, because it may have been restored with its memory.
  A machine that was also paused cannot vouch against a third disk's loss, because both may have been replaced.

A launcher also leaves if another machine of its generation has later options, or knows of an epoch that its own ranks have missed.
