# A branch's file is its whole model

## The problem

Up to 0.8.2, `branch --model` merged three texts: the file that the origin was given, the model that it ran, and the new file. To carry a `--set` over, it had to know which section of the new file was which of the old one, and no text says that.
About twenty bugs each added a case to the [guess or to its doubts](sure-heirs.md). Bugs [1301](bugs/1301-a-branch-drops-its-origins-stream.md) and [1302](bugs/1302-a-removed-stimulus-comes-back.md) lay in the cases that were left.

## The rule

Nothing is merged. The branch runs its file, with its own `--set` on top. What remains is a check that can only refuse (`open_values.cpp`):

- A file with the `copy_id` of the origin's model is taken as it is.
- Otherwise each value in which the origin's model differs from the origin's file must be in the new file, or be given by `--set`.
- A list whose sections `--set` has added, removed or renamed counts as one value.
- If the origin's file is unknown (up to 0.3.0), or it and the new file differ in their marks, every difference counts, also a section or key that only the new file has. Otherwise an older file would undo what a later `--set` had [changed](bugs/1423-an-ancestors-copy-undoes-a-set.md) or [removed](bugs/1426-the-first-file-brings-a-stimulus-back.md).
- A script's changes count as `--set` does. The manual used to warn that a kept run's own file undoes them.

The seed and the edge files still come from the origin. A branch cannot change them, so a wrong choice ends in a refusal.

Stimuli are paired by name, and else by what decides their noise: `draws`, a written `stream`, or the position. The pairing decides the noise and the list of changes, and no other value.

## What was tried

| Option | Verdict |
| --- | --- |
| Accept only copies | It refuses every sweep over `--seed` or one `--set`, and every Python program that builds its model. |
| Accept a third value, which is neither the file's old one nor the origin's | The section at that position may be another stimulus, and the real one would go back in silence. |
| Print the keeping `--set` for every stimulus that has its old name | The table of histories failed for bug 1150: pasting it gave the rate to the stimulus that had taken the name. For an edited stimulus, the option now stands apart, with its condition. |
| Print it for initial values too | `--set` of `V_m` resets the state, so it would not keep the origin's. |
| Inherit `stream` by name, unasked | Renumbered stimuli would share their noise again, as in bug 1301. |
| Ask for each `stream` that only the origin's model has | A branch writes some itself, for stimuli that have moved. It now lists them as `placed_streams`. A branch of an earlier one asks. |
| Position alone for stimuli without a name | Removing one of a script's ended stimuli shifted the rest, and each was refused as a change without effect. Their `draws` identify them. |

`copy_id` no longer depends on the duration. So a branch that changes nothing has the mark of its origin, also of a script's run with its changes, of which no other text is stored.

## Stored branches

They run their own `model.toml`, so they resume to the same record. Their command with `--resume` works if the merge had changed nothing but the seed and the edge files. Otherwise it is refused, and the message names the `--model` that goes on. Keeping the merge for those commands would have kept all of its code.

A stored branch has all four texts, so the [judgement](one-judgement.md) looks for both bugs (`earlier_merges.cpp`). It also doubts a replacement that was meant, which has the same texts.
It misses a lost `stream` where the origin's `--set` had also changed the number of stimuli, and a removed stimulus that came back with other values.

## The cost

Whoever edits their own file after a `--set` gives that option once more, or starts from a copy. A stimulus without a name that changes its position gets the noise of the new one, as in a plain run of that file.
