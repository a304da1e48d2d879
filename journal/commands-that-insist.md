# Commands that insist

## The problem

A late copy of a command must undo no later one, so a command is refused if anything about its subject was decided since its sender last looked. A thief with an administrator's token can make that true of every try ([ADM-1](bugs/ADM-1-a-stolen-token-blocks-its-own-end.md)).
The two wishes conflict: a late recovery that meets the owner's rotation looks exactly like a prompt one that meets a thief's.

## The options

They were weighed by reading, and only the last was built.

| option | verdict |
| --- | --- |
| Count only commands that changed something | The thief rotates the token for real. |
| Do not count the commands of the token's own holder | The thief adds a second administrator, or pushes the point out of the 2,048 requests that are remembered. It needs a new level, and an operator who has lost the token cannot finalize. Every late recovery would also undo the owner's rotation. |
| A refused command reserves its subject for a few seconds | The thief reserves too, so callers would need ranks. It needs a new level, and new state. |
| Send the last try with no point | A signed recovery would then be good for ever. |
| After three refusals, name the time of the last one in place of a point | It was chosen. |

## The design

A refusal gives the ledger's clock. A sender that quotes it shows that it was still waiting then. The node stamps the command with that time and leaves the point out, and the rules of every level already refuse a command 10 s after its stamp.
So nothing changes for a command that is not being starved, and no rule changes.

Only commands that end a token may insist, since a late copy of one errs on the safe side. A new token for a revoked account does not, so it cannot undo a revocation. Other commands can be starved only by an administrator, whose token can now be ended first.

## Reservations

That design let a late copy end a token that was issued within the 10 s ([ADM-17](bugs/ADM-17-a-late-command-that-insists.md)). Level 3 has the third option instead, with ranks.

A try that insists and is overtaken reserves its account, and is refused with the present point. No other command issues a token there until it is decided, or for 10 s.
A try with that point or a later one then goes through. Its sender knew of every token that the account has had, so a late copy ends none that it was not meant to.
No new request is needed, and the command of release 0.3 already sends these tries.

| the thief reserves too, and | outcome |
| --- | --- |
| a revocation meets that | It joins the reservation, which then lasts its whole time, whatever the thief's command does. Its next try goes through. |
| a recovery meets it | The reservation is dropped. |
| a rotation meets it | It waits, and a thief who keeps reserving can keep it waiting. Revoke or recover first. |

A queue of reservations in order of arrival was weighed for the last row. Each must outlive those before it, so a thief who adds a thousand holds the rotation up for hours all the same, and the queue has no bound.
