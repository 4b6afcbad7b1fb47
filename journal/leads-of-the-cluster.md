# Leads of the cluster

Suspicions that earlier tests had no time for, tried on the real programs before 0.5.1.

| Lead | What was tried | Outcome |
| --- | --- | --- |
| One dead machine and one slow reader fail a start | Three and five hosts with `--evict-after 2 --timeout 8`. The last was dead, and the first or second read an edge file for 12 s, before or after it had met the others. | [Bug 292](bugs/292-dead-machine-and-slow-reader.md) where the reader was needed for a majority. Otherwise a reader that has not met the others is evicted, as the manual says. If it is the dead one's neighbour, all then exit with 3. |
| Wrappers under `srun --pty` | A script under `bash -i`, `bash -l -i -c`, `#!/bin/bash -i`, `busybox sh` and `busybox sh -i`, and a command typed into `busybox sh`, on a terminal with Slurm's variables. | The scripts were ranks, as they should be. The typed command was one too: [bug 291](bugs/291-busybox-shell-is-a-rank.md). |
| MPICH hangs in its end, or gives status 9 | A build with MPICH 4.0 and 2 to 4 ranks on a loaded machine, 23 times each: a finish, SIGUSR1, SIGTERM in the start, a paused rank, and a refusal. | Not seen. Each ended with its documented status, and none waited in MPI's end. |
| A rank's restart resets the wait for an eviction | One rank, or all, killed during the wait. | [Bug 307](bugs/307-restart-puts-an-eviction-off.md). |
| A `generation-N.json` votes again when a run returns to an earlier list | A second list that moved the indices, an eviction there, and the first list again. | [Bug 337](bugs/337-file-of-an-earlier-list-votes.md). |
| A requeued job is refused while a cut-off node holds the lock | Two tasks with Slurm's variables. One was killed and one paused, and the job was started again. No network file system was tried. | Both exit with 2 and say that the folder is in use. That is [bug 386](bugs/386-requeued-job-meets-lock.md). |
| `going on without` is said just before the run ends | An eviction after which no disk had one rank's state. | It is said once the ranks have joined, and the next line says why they cannot load the checkpoint. All exit with 3, as promised, so the wording was left. |
| A failed write of the history ends the agreement process | A failed sync in a recovery. | [Bug 380](bugs/380-history-write-fails-in-silence.md). |
| Machines differ in `--progress-timeout` | A hung disk on a patient machine. | [Bug 381](bugs/381-progress-timeouts-differ.md). |
| Gathered folders wait for hosts after an eviction | Two of three went on, all folders were copied into the first, and that got a plain `resume`. | It waits and exits with 3, since the evicted machine's folder is behind. That is the safe side of [bug 265](bugs/265-leftover-subfolder.md), and the manual's `--hosts localhost` goes on from the last save. |
| One folder under two mount paths is refused as a copy | A folder with a linked `checkpoints/`, under a bind mount and under `bindfs`. | The bind mount works. `bindfs` gives it another device number, and if one machine sees both paths, the second is refused with 2. Nothing is lost, and the first path goes on. That is [bug 413](bugs/413-linked-folder-under-two-mounts.md). |
| Entering a generation syncs on the thread that answers calls | Syncs of 3 s on one of five hosts, and another killed. | [Bug 399](bugs/399-slow-sync-in-an-eviction-evicts.md). |
| A sleeper takes in the machines of one lost disk | The case of bug 378 with a paused machine. | [Bug 396](bugs/396-sleeper-takes-in-a-lost-disks-machines.md). |

## Tests that nobody had seen fail

Each fix was undone in a copy of the sources.

| Bug | What was undone | The test |
| ---: | --- | --- |
| 95 | The blocking of signals | fails |
| 105 | The asking again, all repeats, and the staying until rank 0 is ready, one at a time | fails each time |
| 107, 212 | The time in a majority, and its count without terms | both fail |
| 108 | The stop's way to the next generation, and to a restarted rank | both fail |
| 110 | The newest folder's option, the leader's timeout, and the vote of 0.2.1 | all three fail |
| 179 | The time for ranks after a launcher's waking | fails |
| 179 | The one more tick | passed. It now lets the machine return at the last moment, and fails. |
| 220 | The job's name from `squeue` | fails |
