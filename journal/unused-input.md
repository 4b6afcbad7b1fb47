# What an edge file says is used, or refused

## The problem

The reader skipped whatever it did not recognise. So each new spelling of a parameter's title was a wrong network (bugs 37, 546 and 1306), and so was each new form of a row of units (801, 831, 870, 1012, 1074, 1151, 1244 and 1303).
The lists that mended those then refused harmless files (800, 1112, 1152 and 1210).

## The choice

Only what is known to be harmless is skipped. A gap in such a list costs a refusal that names the cure, and no result.

- A further column is checked against the projection, has one of about 20 harmless titles, is empty, or stands in the projection's `ignore_columns`. The refusal prints the whole list to paste.
- A comment between the header and its first row is a row that was commented out, or has only the right units in the order of their columns, names of columns, and types. Letter case counts, since mS is not ms.

The list of NEST's other parameters, the search for names among a title's words, and the matching of a comment's cells to columns are gone.
The price is that a file with a column such as `layer`, or a remark right below its header, needs one edit.

These were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Add SONATA's titles to the list | `dynamics_params`, `sign`, `n_contacts` and `enabled` would be next. |
| Refuse a comment only if it has a foreign unit | No list of units is complete, `0.1 ms` has none, and `a`, `as` and `us` are words too. |
| Apply `nsyns` and convert units | A column would then set something. |
| One switch that ignores all further columns | It would also hide a column that a later version of the file gains. |

Remarks above the header and among the rows are still skipped, whatever they say of units.

## Stored runs

Since 0.6.0 a run keeps only the four numbers of each row, so nothing in it shows either mistake. Its first command with `--resume` reads the user's file again, and so meets the refusal.
Earlier runs have the text. They are judged again, and need acceptance if today's reader refuses it.
