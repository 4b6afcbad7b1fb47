# The witness in the program

[The witness's rules](witness.md) are the library's. This is what the program adds: its options, and how a run behaves while the witness is away.

## `--witness` is an option like any other

It has the fallback `auto`, so the machines agree on it, a branch inherits it, and a refusal takes it back, all by code that was there.
Without a fallback, the machines' agreement skips an option that the leader lacks, and one machine's `--witness` would have been ignored.

`run.json` keeps what the user gave, and the stored files what the run has taken. So `auto` never moves a record.
Links in the path are not followed, since they may differ between machines.

The library takes a missing folder for a lost mount, and waits for it. For a mistyped path that was a wait of an hour. So the program refuses a folder that is not there if this command names it and the run's files do not.

## The user's word

Three flags now say "go on all the same". They share one struct and one table, so all are parsed, printed and dropped at the same places.

A command that leaves machines out is printed on both sides of a cut. It never has `--accept-missing-disks` in it; see [bug 1296](bugs/1296-both-halves-go-on.md).

## A call that hangs

`run()` does not return while a call of the witness is under way, and on a hard NFS mount that can be for ever.

| Option | Why it was taken or not |
| --- | --- |
| A fixed limit for each call | A witness that is slower than the limit would never take a save. |
| Give the call up once the run has failed | A look at a dead candidate folder can hang in a run that then finishes well. |
| **Give it up after 5 s, unless `run()` says that it waits for it** | Taken. `run()` says so after 2 s, and takes that back as it unwinds. The interface already allows a swap that throws and takes effect later. |

Each call has a detached thread, and the next call first waits for it, so calls neither overlap nor pile up.
The proof that a folder is shared runs on the main thread. So the monitor also ends any rank that is still there 15 s after the run has failed.

Neither helps where the kernel does not let a process end, as on a frozen file system. The tests hold the call in a preloaded library. No real NFS was tried.

## No eviction for the witness

The others wait for rank 0 while it waits for the witness. The library gives up just before rank 0's `--progress-timeout`, but another machine may have a shorter one. That evicted the first machine, and then its successor met the same witness.
So rank 0 does not count that time as its own slowness, and the run ends with status 3 on all its machines.

## What it costs users

A backup that is tried with `resume` cannot be told from a run that has moved. It needs `--accept-lost-steps` if it is old, and then holds the witness. If it saves further than the run, the run needs the flag too. The manual says to try a backup with `branch`.
