# Mending what a model file means, while stored runs keep what it meant

## The problem

Eight fixes change the network or the values that a model file gives, or refuse a file that 0.7.1 ran: bugs 544, 547 to 552, and 577. A run stores its model as text, and draws its network anew at
every start. So after such a fix, `weights` would list another network than an old run had, its learned weights would belong to other synapses, or it would not open at all.

Release 0.7.1 had one such case, the nested `redraw`s. It rewrote the model's text, `redraw` to `biased_redraw`, in each place that loads a stored model. Five bugs came from places that were forgotten.

## Options

| Option | Why not |
| --- | --- |
| Rewrite the text for each mistake | `2**x` can be rewritten only by a parser that knows the ranges of the inputs, since those decide what is folded into a constant. Shared draws of ports have no spelling but a list of all values. |
| Load every run of an earlier release with all of its mistakes | Its branches would carry them all, and a section that a branch adds would be wrong in silence. |
| Put the new refusals into a check that only new runs get | That is how `plan` came to accept what `run` refuses (bug 630). |
| One predicate for each mistake, beside its fix | The predicate and the fix can drift apart. |
| **Name each mistake, and let a model ask for it** | Chosen. |

## The design

`[simulation]` takes `quirks`, a list of names. Each `Field` of the document carries them, so every reader of a model obeys them, and none has a further argument.

One rule binds each fix: *where a quirk changes a result, the model without it is refused or has another digest; elsewhere the digest is the same.* So whether a mistake touches a stored run needs no
predicate: read the model with and without the quirk. A place that forgets to add the quirks fails visibly, since the digest is not the run's.

Each fix is as narrow as its mistake, so that other models keep their bits. For example, the first port that draws keeps its numbers, and so does the first of two twins.
Two fixes are wider than their mistakes. An oversized round mask gets another digest even if it happens to miss nobody, and a power of a number even if its exponent never is whole. Their records stay, but an old run of them is doubted.

A script must get NEST's connections, also where NEST errs, and it numbers its streams itself. Its models say `from_script = true`, which stands for five of the quirks.

Five later quirks cannot keep the rule, since only drawn connections or parameters show whether they matter, and a digest must not draw those: bugs 543, 574, 576, 579 and 632. For them the judgement draws the values
(`quirks_of_drawn_values`). For a script it draws the neurons' values after each edit in the log (bug 660).
