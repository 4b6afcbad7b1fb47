# One witness says who runs and what is saved

## The problem

Bugs 565, 566, 567, 780, 1295 and 1296 all took saved steps back in silence. In each, every disk that was present was old, and the disks that knew better were away.
[An earlier proof](replaced-machines.md#what-no-rule-can-end) shows that no rule on the run's own machines can tell that from a plain crash. New secrets, notes in `/dev/shm` and inodes had only narrowed it.

So one small record now lies outside the machines, and is changed by compare-and-swap. [Its stores](witness-stores.md) are a shared folder and etcd. All rules are in `src/checkpoint/witness`, inside `run()`.
`--hosts`, MPI, Slurm, scripts and applications therefore share one copy of them, which the fault simulation runs unchanged.

## The rules

1. **A save** is synced, then named in the record, then marked and reported. Only then is anything removed.
2. **An epoch** reads the record, searches the disks, and goes on only from the named checkpoint or a descendant. It then swaps its *claim* into the record, and only then changes files.
3. **A recovery** may replace only a claim that one of its machines remembers. A start may replace any, unless the run is live.
4. **Without a witness that knows as much as the disks,** all disks must be present and up to date, or the user gives the word.

Rules 1 and 2 are the whole of safety. A step is reported only after a swap under the reporter's claim, and a claim is won only from a version whose step the winner holds.
So a later winner has every reported step, and an earlier one reports nothing more. Rule 3 only keeps two sides from taking turns.

## The choices

| Question | Answer | What was wrong with the others |
| --- | --- | --- |
| Who swaps: the launchers or the ranks? | Rank 0, inside `run()` | MPI jobs and applications have no launcher. The last round wrote the rule of new secrets twice for that reason, and MPI had neither copy (1295). |
| What is a descendant? | A checkpoint at or beyond the named step, if `Simulation::history()` of *that* step has the named digest | A list of ancestors in each checkpoint grows, and must be rewritten by every recovery. Runs are deterministic, so only changes from outside can make two histories. |
| Claim first, or search first? | Search first, and judge the record again whenever the swap fails | A start on old disks would displace the healthy run before it is refused. |
| What names a claim? | A random number, which all machines learn *before* the swap | Two sides of a cut can count the same epoch. And if only rank 0 knew it, a swap that lands after its death would make its own successors losers. |
| How is an unknown outcome settled? | Read back, and swap again from whatever the claim has left | Asking whether the first swap has worked needs a serial number, and leaves a late request able to land. The second swap uses its version up. |
| Where is the witness named? | In every checkpoint, segment and mark, as a field that 0.8.2 refuses | `run.json` is written before the ranks know the disks, and applications have none. A mark alone can be damaged. |
| What identifies it? | Its address, and a key that is the run's id until it moves | We first gave each record a random id. After `--new-witness` at the same address, old disks would then call the new record foreign, and ask for another new one. Now they read it, and are refused. |
| How does a start know that the run is live? | It is not, if one of the record's members is here. Otherwise the start watches the record for 12 s, which a live run renews every 5 s. | Watching at every start adds 12 s to each crash. Members alone refuse a job that comes back on other nodes. Inodes tell a copy from a move, but are what we want to be rid of. Safety does not rest on this. |
| Does a shared run folder get a record? | Only with `--witness`, or [for evictions](witness-alone.md) | It has no disk that could be missing, and a record in it would be copied, restored and lost with it. Its marks and `place` files already do what the swap would. It would be one more file whose damage stops a run. |
| Does a loser stop when a renewal fails? | No. Its next save ends the epoch, and the next join or look at the record stops it. | A replaced rank 0 that aborts can reach the run that has replaced it. |

## What comes before the swap

An epoch must know its disks before it can choose a witness. So its probes are written first; they carry the epoch's number, and a refusal removes them.
The search also sets a damaged segment aside, or gives an intact one its name back. A branch that has saved nothing removes a start from another step.
The launchers write the options and copy a script's log, and take the options back after a refusal. None of this removes or replaces a saved step.

## Without a witness

Such a run gives up three things. It cannot evict, since a majority could then go on where no other disk knows of it. Each start that lacks a disk needs `--accept-missing-disks`, and is only as right as that word.
And images of all disks from one time pass for the disks.

A disk counts as up to date if it has a file of the newest mark's epoch, and one of its step. A crash between two marks leaves some disks with only their probe of that epoch.
A recovery used to remove earlier probes at its beginning, so a second crash would have asked for the user's word. They now stay until the new marks are written.

## What failed

- At first the newest mark of any disk was compared with the record, whether or not it was intact. One changed digit in the name of a damaged mark then made the witness look put back, and one bad disk needed a person. An old test found that.
- The pause between two attempts could outlast the patience. The peers then timed out first, and blamed rank 0 in place of the witness.
- A missing folder first counted as a witness that is away. A run that was copied to a laptop would have waited for an hour before it named `--new-witness`.

A model that had not written the rules then put them into the fault simulation. No history lost a step, but it found five flaws, all mended before the release:

| Flaw | Mend |
| --- | --- |
| Without a witness, a copy of a present disk counted as the missing one. | Disks are counted by the first part of the saved checkpoint that they hold. |
| A dead command's claim could land between a start's read and its swap, which ended the start. | A claim that fails ends only the epoch, and the next one reads anew. |
| A claim that had never won made the next epoch a recovery, which then lost to a sleeper. | Only a claim that has won does. |
| A replaced rank 0 that lost its swap aborted, and a restarted rank of the real run heard that. | It ends its epoch. |
| A move that broke off left a record that spoke at the new address. After a move to a third one, old disks could go on from it. | See below. |

### Moves

A record first moved under its key, in three swaps: write the new one, point the old one to it, and write the new one again. That bred four bugs within an hour, of which two lost steps (1381, 1402).
The new record spoke before the old one was closed, a move back overwrote a pointer, and a second name for one folder made a record point to itself.

Now a record moves under a **new random key**. Nobody can find it until the old record points to it, so that one swap is the whole move. A closed record is never written again, and an epoch follows the pointers.

### Sleepers

The swap stops no writes. A recovery that sleeps after its claim can still remove an unsaved checkpoint that a later one has taken ([bug 1380](bugs/1380-sleeper-removes-an-adopted-save.md)). So after a recovery that has not finished, the next one leaves such checkpoints out, and removes them itself.
That is safe only if they will never be reported, which a witness shows, or the mark of a run on one machine. Otherwise, and if the saved one is lost, such a checkpoint is stored anew ([bug 1502](bugs/1502-a-condemned-save-is-marked.md)).
That takes more room, and that of a whole checkpoint if it builds on unsaved slices.

A recovery that has stored a step anew can also wake and remove the former layout ([bug 1383](bugs/1383-sleeper-removes-a-former-layout.md)). So a checkpoint is stored anew, and whole, if a later one of its step was named but cannot be used.

Both rest on one rule: the checkpoint that the witness or the mark names is not removed before another is named. So a recovery that stores another of its step anew makes no room, and can need that of a fourth checkpoint.

| Other way | Why not |
| --- | --- |
| Remove the checkpoint before instead | A damaged file would then cost all steps. |
| Give the source's files second names | After a crash, nobody would look for them there. A part's header has its epoch, so they cannot pass for a new checkpoint without a new format. |

### What the simulation shows

[The histories](../tests/simulation/README.md#histories) run the real `run()`, and their judge never asks the witness. In 20,000 of them no reported step was lost, and no two sides both saved.
One ended with a refusal that is not the witness's: a start copies the longest log of a script's changes before its claim, so a loser had lengthened the log of one of the holder's disks ([bug 1384](bugs/1384-a-refused-start-lengthens-a-log.md)).

| Planted bug | Histories that catch it, of 1,000 |
| --- | ---: |
| A loser takes the record back at its next save | 213 |
| The mark comes before the swap | 161 |
| The step is not checked | 128 |
| Without a witness, half of the disks are enough | 125 |
| A failed move counts (1382) | 63 |
| A clean-up takes a later epoch's files | 44 |
| A superseded checkpoint is taken in place (1383) | 44 |
| The history is not checked | 21 |
| An unsaved checkpoint is taken after an unfinished recovery (1380) | 13 |

Free draws alone missed the unchecked history, and met 1380 once in 8,000. So half of the seeds follow plots that hold processes at chosen calls.
With stand-ins for the ranks, the launchers' agreement lost no step in 10,000 successions. Of the 2,015 that the witness refused, 2,014 lost steps when they were played without it.

## What it costs

0.8.2 and `e9b0df51` ran in turns on 32 otherwise idle cores of an AMD EPYC, four times each. All turns gave the same digests of the record and the weights.

| Seconds of simulating | 0.8.2 | With the witness |
| --- | --- | --- |
| `cortex_small` on two listed machines of one host, with 1,000 saves (`--duration 1500 --checkpoint-every 1.5 --threads 4`) | 8.44, 8.02, 9.04, 8.36 | 10.01, 9.40, 9.92, 9.26 |
| 1 s of `hpc_56k` on 4 × 8 threads, which needs no witness | 1.97, 1.90, 1.87, 1.89 | 1.90, 1.87, 1.93, 1.86 |
| 2 s of `cortex_62k_stdp` on 32 threads, likewise | 4.27, 4.30, 4.05, 4.22 | 4.21, 4.09, 4.19, 4.18 |

So a save takes about 1.3 ms longer, with the witness on a local disk. That is one swap and one barrier, beside the simulation. No network file system was timed.
The last two rows also show that [the interface for learning rules](learning-rules.md) has left pair STDP as fast as it was.
Each start and recovery has about a dozen more small collectives, and one read and two swaps of the record.

The rules, the stores and their use in the launcher took about 2,100 lines. They made [twice as many needless](witness-alone.md).
