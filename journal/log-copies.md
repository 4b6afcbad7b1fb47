# The copies of a script's log

**Problem.** `changes.log` cannot be computed again, and whatever could be read of it passed for all of it. It was copied without a check, cut at a failed read, and trusted from the page cache
(bugs 493, 494, 497, 499, 500 and 502). The options below were weighed by reading; only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What mends an entry that is damaged before the next save? | The spare, which gets each entry from memory at once. | The whole log in memory: a script that sets all weights in each trial would fill it. |
| What if an earlier sync has failed? | Each epoch writes every copy into a new file. | Dropping the cache and reading back depends on the file system, and throws away the only good bytes. Writing in place would also change a backup made of hard links. |
| How does a checkpoint know its changes? | Two further totals: its step, and the digest of its changes. | A new field needs a new format. A key in `run.json` does not travel with the checkpoint. |
| When may a copy that cannot be read be replaced? | If it is no longer than the longest intact one. | Always: that loses the changes since the last save. Never: one bad sector would stop a cluster. |
| When does a `resume` mark the log's end? | When its replay gets there. | At its start, as before: a log that had lost its end then passed for a whole one. |

The step among the totals tells a checkpoint of 0.7.1, which has none, from one with other changes. Machines that share a folder write the log once: one that finds a new inode with the right content knows that another has just synced it.

**Cost.** Each change is written twice. Each save reads its new entries back, and the run's end all of them. Each start and recovery writes the log twice on the first machine, and sends it to every other disk.
A kept run's `model/` must therefore be writable for a `resume`. None of this was timed.
