"""`logitx-site`: a site that runs from one file of settings, with no code. docs/reference/agent.md describes it.

The `agent` gives each exchange of the `settings` to a `member`, whose turn is: `supply` gets the items into the `stock`
from `archives`, which may be `downloads`; `trainers` say which model is current and how old it is; `outputs` runs the
`models` on what `items` reads; the spool takes the predictions. A Python `function` runs in a `worker` process.

The built-in `learner` fits a `head` to the site's `cases` and the consensus. If the `keeper` finds it no worse
than the last, `export` tries it and writes it out.
`predict` scores `patients` with that file, and flags them by its `thresholds`.
With `approval`, a person puts each model in use. The `history` has them all, with their `receipts`, for the `card`.
All that `status` tells is in the `record`.
"""
