# One judgement of stored runs

## The problem

Runs of formats 1 to 4 were judged once, by their conversion. The nested redraws of 0.7.0 were then added as a special case: each place that loads a model asked `has_biased_redraws`, and rewrote the text.
Five bugs lay in places that were forgotten (581, 583, 584, 638, 639), and three further known mistakes had no check at all (582). Release 0.8.0 mends a dozen more wrong results.

## The design

`conversion::judged` is the only judge, for every format. `run.json` has `judged_for`, which a new run gets at its start. A run without it is judged by each command that opens it,
and the first `resume` or `branch` stores the verdict: the reasons in `earlier_results`, and the [quirks](quirks.md) that matter.

- Quirks reach the model's reader, the origin's model and the log's edits as a setting, and no text is rewritten. So a copy of `model.toml` equals what ran.
- Other mistakes are rows of one table, each a reason and a function of the stored run.
- A branch is judged by its own model, by what it keeps of its origins, and by the verdict on its origin if that very run is still in its place.
- The user must accept each reason that `run.json` does not have yet. Biased redraws are the exception, since 0.7.1 promised that they go on unasked.

`own_salt` is new too. Some fixes change results and no digest, and a rerun in a folder without `run.json` must not take an earlier release's checkpoints.

## A second release with mistakes

`judged_for` is 1 in a run that 0.8.0 began or judged. Such a run gets only the two later checks, and keeps its quirks. Judging it anew would have read the models of 0.8.0 with the quirks of 0.7.1.

- A branch that 0.8.0 began is compared with its `origin.toml` for [shifted trains](first-twins.md).
- A run that began before 0.8.0, as its salt shows, is checked for [hubs](bugs/834-hub-passes-the-judgement.md). So is a lost origin whose text has no `copy_id`, though without its stimuli.
- A branch also takes these two reasons from its origin. If that is gone, a mistake of the origin's origin stays unknown, and so does a train that the origin shifted.

A run of 0.8.0 that is no branch needs no look at its model.
`own_salt` went up too. It first stayed, since other trains have another digest. But a new disk then kept the model that it had made from the origin, and refused to join a branch of 0.8.0.

## Options that lost

| Option | Why not |
| --- | --- |
| A new format number, so that the conversion does it | The conversion also keeps the old `run.json`, asks for room for three records and doubles the record. Nothing of that is needed. |
| Write the quirks into the model's text | That was the cause of bug 583. |
| Doubt every run of an earlier release | Nearly all are right, and a warning on all of them tells nothing. |

## What it costs, and what it cannot know

Until it is resumed, each command on an old run reads its whole model once more, with its edge files, and up to nine times if a quirk matters. If it may have had rounded weights, up to 200 million of them are drawn.

Nothing stored shows a misread edge file of 0.6.0 or later (bugs 545 and 546), or an edit that a branch ignored (538 and 539). The changelog says how to look for those.
A branch that 0.7.0 made of a script's run does not say so. If its origin is gone, it is recognised by the names of its populations, and doubted.
