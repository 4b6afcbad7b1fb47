# Which stimulus inherits the origin's `--set`

Release 0.9.0 replaced this merge with [one rule](whole-model.md).

## The problem

A branch's file is an edited text, and nothing in it says which of the origin's stimuli a section was. `pair_similar` always finds an answer. Bugs 874, 1041 and 1111 each added a list of ways in which that answer might be wrong, and whatever was on no list passed in silence: bugs [1150](bugs/1150-renumbered-stimuli-lose-a-set.md) and [1153](bugs/1153-a-moved-stimulus-passes-for-a-removed-one.md).

## The rule

`unsure_pairs` turns the burden round. Every edited, new or removed section starts in doubt, and a pair is settled only if it has no rival among the others in doubt. That is repeated until nothing changes.

- A rival is another pairing of either section that shares a value which the pair does not share. Values are not counted or weighed.
- If both share the same values, a kept name decides, unless the rival is the old section unchanged. Without a name, the pair stays in doubt.
- A change of the name alone is sure, unless another section is as equal.
- Of a split stimulus without a name, both parts are in doubt, whatever their times. That holds even if one was paired with a removed stimulus, unless that has the better claim ([1240](bugs/1240-a-removed-stimulus-hides-a-split.md)).
- Twins, which differ at most in their names, are in doubt if one of them is, and they may have changed places. Equal ones keep their order, and are in doubt if a new twin stands before them ([1241](bugs/1241-an-inserted-stimulus-swaps-two-twins.md)). A `stream` that is a twin's old position goes before the order ([1283](bugs/1283-a-twin-that-pins-its-stream-is-refused.md)).

Any old section in doubt may have become any new one in doubt. The real merge is tried on a copy for each such pair, and `branch` asks for every value that it would change. So parts of tables count too, which the old check missed.
An option answers only for the parts that it gives ([1242](bugs/1242-one-part-of-a-table-answers-for-another.md)), and no key is asked for or inherited that the section's model lacks ([1243](bugs/1243-a-question-that-no-value-answers.md)).
The pairing is unchanged but for the order of twins. No other accepted branch gets other bits, and no format changes. Branches of 0.8.1 and earlier resume without questions, as before.

## What was tried

`tests/model/inheritance_test.cpp` draws up to four stimuli and four edits in a row, and knows the true descent. It answers each question, and compares the result. These numbers are for 20,000 seeds, or 80,000 files; the test runs 400 seeds.

| Rule | Asked | Wrong |
| --- | --- | --- |
| Before | 6,713 | 7,940 |
| Now | 17,279 | 0 |

"Wrong" includes a question that left out a stimulus which needed the value. The draws favour hard edits, so the share of questions is not that of real use. None is allowed for a single plain edit: renaming, moving in the file, adding, removing, copying to a later start, or changing a value.

Those draws had no twins, no tables, one model, and no stimulus that ends where its copy begins, so they missed bugs 1240 to 1243. A second sweep has all four. None of its first 10,000 seeds is wrong; the test runs 500.

- *A name holds unless a rival shares more values.* That counts, so a tie went to a new stimulus that had taken the name.
- *Only written values count.* A copy with a later `start` then beat an original with a new weight, in 136 of the 80,000 files. The default of `start` now counts as a value.
- *All defaults count.* Not built: ending a stimulus with `stop` and adding any other would always ask.
- *Ask whenever the file's list of stimuli differs.* Not built: it would refuse the edits that the manual offers.
- *Store an id in each section.* The user's own file has none. A copy of `model/model.toml` needs none, since it has the values.

## Cost, and what no text can show

Some edits that 0.8.1 accepted now need `--set` once. The most ordinary is to replace a stimulus that `--set` changed with another of its model.
With 5,000 stimuli that are all edited, a first version took 66 s of CPU time where `branch` had taken 1 s. Those that `--set` changed are now settled first, so it takes 1 s again, or 10 s if one of them is in doubt.
A replacement that keeps the name, or has no name and keeps the model and target, has the same text as an edit. It inherits, and `branch` prints each such value.
A stimulus that gets another model, and also another name or target, is asked only for keys that its text has ([1282](bugs/1282-another-model-drops-a-set.md)).
A new stimulus that has exactly the old one's values passes for the old one. A later part that also gets another target passes for a new stimulus.
