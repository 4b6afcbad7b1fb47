# Draws by name

## The problem

Draws went by a section's position and a neuron's number in the whole model. So removing a population changed the values of all later ones, and [no `stream` could bring them back](bugs/575-old-position-as-stream.md).

## Options

| Option | Why not |
| --- | --- |
| Draw by name in all models | Nearly every model would get other values. |
| A key with the sizes of the removed populations | The user must keep books, and it helps neither projections nor stimuli. |
| A second way of keying in the engine and the reference | Each kernel would have to know both. |
| **Spell names out as the keys that exist, while reading** | Chosen, with `[simulation] draws = "by-name"`. |

A population gets a stream of its own, which already draws by the place in it. A projection or stimulus gets the `Draws` of a twin, counted from its target population's first neuron. Twins were already tested to be equal wherever they stand.
No simulator changed, and a model without the key is read as before.

A projection's or stimulus's name goes into the seed, with 64 bits: among the 10,000 projections of a model of many areas, 32 bits would collide in one model of a hundred.
A population's goes into 31 bits of its stream, and a collision is refused.

Targets in several populations have no place that survives an insertion between them. Keying by a target's index in the projection would have changed every wiring kernel, so such a projection is refused.

## Refusals that stored runs do not meet

A stream that is ignored, or that keeps nothing, gives a run that is right for its model. Only the user's intent was missed. A [quirk](quirks.md) for it would make each stored run with such a key ask for acceptance, and pass the leniency on to sections that its branches add.

So the reader only notes such keys in `Model::vain_keys`. A new run refuses them, as `plan` and `rehearse` do, in the same places as `check_streams`. A branch refuses only those that it adds to its stimuli.
