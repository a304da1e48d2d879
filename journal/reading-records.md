# The order and the length of a record's leads

A network cannot tell that its input has the leads in another order, or another rate. Release 0.3 took unknown names to be in order, and fitted any length to the model's.
An independent check got AUROCs of 0.42 and 0.48 from the first ([FILE-102](bugs/FILE-102-leads-with-longer-names.md)), and 0.04 in place of 0.95 from the second ([FILE-104](bugs/FILE-104-records-filled-with-zeros.md)).
Both must end without stopping the sites whose records are sound. The options were weighed by argument, and not measured.

## Leads

| option | what it costs |
| --- | --- |
| Know more spellings | The next unknown one is misread again |
| Refuse every unknown name | It stops sound sites whose leads are `ch1` to `ch12`, or have no names |
| **Know more spellings, and test the rest on the signal** | The chest leads, and records with no derived lead, cannot be tested |

III, aVR, aVL and aVF are sums of I and II. If they add up in a record with standard names, they must add up in the same places of the other, within a fifth of the leads' spread.
If they do not, the record is refused. Where that cannot be tested, names that only count the leads pass with a note, and any others are refused. `leads = ["I|ch1"]` lets the site say which is which.
A new setting for that would have gone into exported models, where an agent of release 0.3 refuses it.

## Length

| option | what it costs |
| --- | --- |
| Demand `rate_hz` of every site | It stops every sound site that has not set it |
| Refuse any other length | It stops sites whose records last 7 to 60 seconds, as many do |
| **Refuse a length that another usual rate explains, or that is half zeros** | A sound record of 20 s for a model of 10 s needs `rate_hz` |

A record of the model's length and another rate cannot be told from a sound one. Nor can one whose rate and duration both differ, which gets only a note. `rate_hz` ends both.
