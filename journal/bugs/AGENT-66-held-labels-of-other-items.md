# AGENT-66. A command was given held labels beside other items

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** An exchange was made again with another reference set, and a hold began. The labels that the command got correlated -0.01 with the right ones, and its model fell from an AUROC of 0.98 to 0.71 and was uploaded.

**Cause.** Kept labels were known only by the exchange's name.

**Fix.** They carry the record of what they were made for, and a shard is read only if it has the same items. Every reader of kept labels goes through that one function.
A class is not held for a site's command if its kept labels are damaged, or fit under half as many shards as taught it. The command then got none at all, and now gets the present ones.

A held class is also empty on shards that were appended since: 200 rows of 400 in a run on real processes. That stays, since the only labels that those shards have are the weaker ones.

**Cost.** Such a class takes weaker labels. Labels that release 0.2 kept have no record, and are believed; that release gave none to a command again.

**Test.** `test_a_command_is_given_held_labels_only_for_their_own_items`.
