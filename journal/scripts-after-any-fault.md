# A script that goes on after any fault

**Problem.** In 0.10.0, [a script that goes on](scripts-that-go-on.md) could give wrong spikes (bug 2575), go back to step 0 (2564 to 2569), or be refused for good (2649 to 2657).
A later job inferred what had happened: it counted folders, read marks, and trusted any checkpoint that nobody had removed. Three rules replace that.

## One folder for each trial

`run-N` is the Nth trial. After a fault, the script does what a later job does: it reads the folder's answers, takes them to its own place with its transcript, and resumes there.

| Option | Against |
| --- | --- |
| Restart the program at the script's place, without reading the answers | It is quicker, but a second path. It also fails if the folder has lost the end of its log, where the transcript can make up for that. |
| Read the answers, with a transcript of changes only | The second of two equal questions gets the first one's answer, and is never stored (2652). |
| Read the answers, with the questions in the transcript too (chosen) | A retry reads all answers of the trial. |

A trial's failure is not stored. The later job resumes that run, and meets the same error, since the run is deterministic.

A failed or interrupted call is undone, but its run has gone ahead. If the script repeats the call, it gets the stored events. If it asks something else, it starts anew in `run-N.2`.
Cutting the run back would destroy saved steps for a mere read in a handler of Ctrl-C. A later job that takes the same detour finds that folder by its name, and checks it like any other. If it does not fit, it tries `run-N.3`.

If a retry is refused, the script first accepts the lost steps, since nobody else has gone on with the run. If that is refused too, because no disk has the changes behind the saved step, it starts anew in a side folder, and leaves the spoilt one as it is.
That is the one fault that still opens a folder. To recompute in place, the script would have to remove saved steps on a guess about why it was refused.

Runs that are not kept still start anew after a killed launcher, since they store no answers.

## Which checkpoints count

A run that ends between two calls passes its held spikes early, and saves that state. It is valid only for a log that ends there.
So a recovery asks `Simulation::leads_to()` about each checkpoint. One that was saved after a release counts only if the log still has its release at or before that step, and each must have the log's digest.

A sixth total says whether it was saved after a release. The step alone would not do: at the end of a slice the state is the same, but a weight recorder's events of the held spikes have then reached no script. For checkpoints of 0.10.0, the step and the digest must do.

If the *last saved* checkpoint has another digest, the run is still refused. Then it is the log that is wrong, and passing over would replace a history without a word.

## Giving up an earlier end

| Option | Against |
| --- | --- |
| Let every run also save the last interval's end | It has passed that when it learns of its end. Going back would double the time of each short trial. |
| Save the held spikes, as a second last checkpoint | A new format of the state, and twice the last save for every trial |
| Go back, and save as soon as possible | A kill meanwhile leaves the marks at the checkpoint before, or at 0. |
| Save that interval's end while the marks name the old end (chosen) | A second recovery in each later job |

So a returning script takes two epochs. The first holds the whole record and log, simulates from the checkpoint before, saves the last interval's end, and stops. Its marks and the witness still name the old end.
The second gives that end up, cuts the log, and removes the old checkpoint, whose room the next save needs. It saves again at the first interval's end that reaches the old step.

The first attempt gave the other machines the log only in the second epoch. A machine that had missed a job then had a new mark beside an outdated log, and passed for another history. So every epoch now shares the log before its first mark.

## The answers

The first rank stores events also when no script listens. It writes `answers.log` and a spare through `ChangeFile`, as it does the log, and so through `Disk`. Both are written anew at each start, since a failed sync may have left them only in memory. Each goes before its draft is written, [to need no more room](bugs/2744-a-restart-needed-room-for-a-third-copy.md).
An answer holds [the checksum of the changes that it rests on](bugs/2748-the-answer-to-an-earlier-change.md), since a job with another first machine may take those back.

They can be a hundred times the record, so only one other machine gets a copy, and not all as for the log. It is the one farthest along the list that does not see the first machine's file, in another rack if racks are named.
The copy ends with the last events, since later answers depend on changes that a later job may take back.

If the first machine lacks the run or its answers, the program is started without a place. It fetches the model, the log and the answers, and ends with a fault, which the script outlasts like any other.
The chief first compares the model's digest with the members', so that another script's run stays untouched.

## Costs

These are three turns beside 0.10.0, on three cores of a machine whose load was over twice its cores, so only the first row shows a difference. Each call of 10 ms is followed by one read and one change.

| Kept closed loop | 0.10.0 | Now |
| --- | ---: | ---: |
| 100 neurons, ms a call | 2.33 (2.29–2.61) | 2.68 (2.51–2.84) |
| 10,000 learning neurons, ms a call | 30.2 (27.1–34.3) | 28.8 (26.1–28.9) |
| A later job that repeats its 500 calls and adds one, s | 5.1 (5.0–7.0) | 6.0 (4.5–6.2) |
| Its folder, MB | 31.6 | 39.9 |

A later job also saves and loads once more, and writes the answers twice, which was not timed on a large state. A restarted first rank writes them anew too, so a recovery [grows with the loop's age](bugs/2621-a-scripts-recovery-grows-with-its-age.md) by their size as well.

## How it was tested

`tests/promises/sweep_cases.py` gives a sweep of four trials 13 or 16 jobs, on one to three machines. A job meets a killed rank or launcher, and then a time limit, a kill, a full disk, a power loss or a lost disk. The next two are ended while they return. No seed has failed so far.
