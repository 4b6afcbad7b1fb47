# A spare is a member with an empty disk

## The problem

In 0.10.0 a waiting spare stopped halfway through its start. Its folder had a `run.json` without an id, or nothing, and its command was checked only when a machine had failed. Every reader of folders had to know that third state, and bugs 2556 and 2640 to 2643 are those that did not.

## The rule

As soon as a machine hears that the run goes on without it, it does what a member does with the terms: it fetches the model, checks its command, and stores the options and its place in the list. `Session::get_ready` serves both.
Its folder is then that of a member whose disk is empty or old, which every reader already knows. When it joins, it does the same again with the terms of that time.

In a folder where it has ever seen another machine, it writes only its own file. Nobody waits for it, so it could otherwise remove the report of a run that has just finished.

This costs a spare one more load of the model, and the first machine one copy of the model for each spare that came with a `resume`.

## Endings

With the run's id in its folder, a spare must hear of a refusal, or that folder would keep the corrected `run` out. So the first two machines tell those outside of any end that all ranks share: a finish, a stop, a refusal, a timeout, or a failure that one rank has spread.
Two tell, since the first may be the one whose own fault makes it leave while the others go on. A spare ignores the word of a generation that it knows to be over, such as that of machines which wake after their eviction.

## In a branch

A machine's folder of the origin may be new, old or a spare's. So no machine refuses a step that it lacks. It reports what it has: the step, whether it has kept that, and the epoch and revision of its folder.
The leader takes the options of the newest, and a machine's lack of the step counts only if nobody has kept it. That replaced a guess from `--keep-every` whether a step "may" have been kept, which bug 2646 had shown to be wrong.

Each machine still builds the branch's model itself, and one whose own command is wrong still refuses. To send the origin's model to the leader first would have been a new round in every start, for no bug that we know.
