# Which text a branch's file was edited from

Release 0.9.0 replaced this merge with [one rule](whole-model.md).

## The problem

`branch --model` promises to change only what the user has edited, and to keep what `--set` gave the origin. An origin has two texts: the user's file, and `model/model.toml` with those options in it.
If the file has the value from before a `--set`, that is no edit of the first text, but it is one of the second. [Bug 538](bugs/538-edit-that-sets-a-value-back.md) showed that no value tells them apart.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Always ask for `--set` | It breaks the promise, and every job script that relies on it. |
| Infer the text from the other overridden values | With one `--set` there are none. |
| Mark the run's copy with a comment | `Model.load` and other TOML tools drop comments, so the bug would stay for them. |
| Mark it with a key | `copy_id` is a checksum of the document. So all machines write the same, and equal texts have equal marks. |

## The rule

| The file has | It is compared with |
| --- | --- |
| The mark of the origin's `model.toml` | That text, so the file holds as it stands |
| The mark of the file which the origin was given, or no mark and that file's order of keys | That file |
| Anything else | That file, but each value in which the origin would overrule it must be confirmed by `--set` |

Releases up to 0.7.1 set no mark. To ask for every file beside such an origin would break commands that were right. But a run writes its keys in alphabetical order, and neither an editor nor `Model.load` changes that.
So a file without a mark counts as the user's own only if its network's keys stand as in that file, and not as in the run's. At first, any order but the run's was enough, which was [bug 803](bugs/803-reordered-copy-without-a-mark.md).
In every case, `branch` prints each value in which the origin overrules the file.

## The cost

Release 0.7.1 refuses the new key, so it cannot run a later run's `model.toml`.
