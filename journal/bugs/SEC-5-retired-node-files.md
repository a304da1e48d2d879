# SEC-5. A removed or replaced node's file still read everything, and could make the other nodes discard their ledgers

State: partly fixed, and the rest is a limit. No fix is possible for the rest.

**How it showed.** After `node remove`, the holder of the node's file fetched the whole state and an upload from the peer port. Forged reports of an override then made both remaining nodes discard their ledgers.

**Cause.** The peer port took any certificate of the cluster's authority, and a replaced machine's certificate could not be told from its successor's.

**Fix.** The membership records a number for each name whose machine was removed or replaced, and the certificate of the next machine of that name carries it.
A connection with a lower one passes nothing more, whichever side opened it and even if it was open already. Such a machine is only told who the members are, on its own connection,
so that it knows that it is out. The commands also write the numbers into the other nodes' files, for a node whose disk is empty or old.

An independent check found three ways round the first fix, which are closed. A caller could spell its name in capitals or with a dot, so the name must now be the certificate's exactly.
A restored cluster keeps the authority and took the old files, so the certificate now names its cluster. And no command could end the file of a node whose joining an override had given up, which `node remove` now does.
It also found two faults that the fix had caused. A member that was leaving its zone was noted in the files too early, and its connection was never judged again, so a live majority could stop. It is now noted only once it has gone, and a retired machine's connection ends after 2 s.
And a cluster served beside a removed machine's override for ever, since it ignored that machine. It now answers, and that machine stops for good.
An override still gives up a removal that neither its node's disk nor its file knows of (SEC-11), as it does every later act; its help says to repeat those.

The certificate that a node shows to sites now names its cluster and has the same number, and the answers that list the nodes' addresses also say which numbers have ended.
The Python client keeps that list, and fails a handshake with such a machine before it has sent its token. A restored cluster counts afresh, so the list is kept for each cluster.
An independent attack showed that one answer of a removed machine could then make a site refuse all the members for good. So the client takes only the word of two nodes, which it tells apart by their certificates.
The attack also found that a survivor's public certificate did not get its new number after an override, and that a removed machine could show its peer certificate. Both are mended.

**What cannot be mended** is a node or a site that has had no word of the removal. Take two runs that are alike until a node is cut off, or is left with an empty disk and its old file. In one, the machine is then removed.
In the other it is still a member, and is the only one that the node can reach. The node has the same disk and file in both, and is sent the same bytes, since the thief has all of that machine's keys. So it acts alike in both.
In the second it must work with that machine, because the two are a majority of three and the fourth promise says that they serve. So it does in the first. The same holds for a site whose only reachable node is that machine.
Certificates that lapse unless a majority renews them would bound the time, but not close the gap. They would also need the authority's key on the nodes, and would keep a cluster that had been down for that long from resuming by itself.
So the word must be carried: the commands write it into the nodes' files, and docs/design/security.md asks for those to be copied out.

**The authority's word.** The word of two nodes left gaps. A client that could reach only one node got no second word, and the files of two removed machines could accuse the members. `logitx` kept nothing between commands.
So `node remove` and `node replace` now put the list into the nodes' public certificates, which the authority signs and every handshake checks. One node is then enough.
The Python client still takes the word of two nodes, which needs no file to be copied out, but not that of a machine which a certificate has ended. A false accusation so lapses at the first handshake with a member that has its new file.
It also checks the certificate with each answer, and so leaves a connection that it opened before the word came.
`logitx` first asks for the nodes' certificates with no token, for 2 s at most, and keeps the list beside its credentials. An independent check saw the very administrator who had replaced a machine give it the token at a member's address, so `node remove` and `node replace` also write into that list at once (`TestTheAdministratorWhoRemovedAMachineGivesItNoToken`).
`node override NAME` accepts the machine whose file it is given all the same, since the operator has chosen it, and then forgets the list.

**An independent attack** on this found four faults, which are mended. An override sent the token to every machine that had ever had the name (`TestAnOverrideAtASuccessorGivesTheReplacedMachineNoToken`).
Two removed machines could end the first question by answering first, so the others now get 0.5 s more. A site forgot the witnesses in an older `ended.json`. And the list in a certificate that had itself ended was believed.
It also saw that the first question had disarmed three cases of `TestALateCopyOfAnAdministratorsCommandUndoesNoLaterOne`, which held a command's first connection. They now hold the first after that question, and all five were seen to hold a request.
It found two ways to lock sound nodes out, as well.

**A node that lies.** The authority signed the list that one node gave, so the machine that was being removed could have the members ended.
Now a command takes from the answer only the name that the operator has given, and the retirements that the set-up directory already knows of. That holds for the nodes' files and the command's own list too.
`authority.json` notes each one in the new field `retired`, and the authority signs no other. A new machine's number is at least the noted one, so a lie about the number does not end that name's next machine.
The cost is that a removal which was made elsewhere no longer reaches the files with the next change of nodes. The command names it, and asks for it to be repeated. A node that lies still has the administrator's token.
The tests are `TestTheAuthoritySignsNoRetirementThatANodeHasMadeUp`, `TestAMachineThatLiesToItsRemovalHasNoMemberEnded` and `TestANewMachineIsNotEndedByWhatTheAuthorityHasSigned`.

**An override at a removed machine.** After an override at a removed machine, an old host's certificate made clients refuse the survivor.
The old host cannot know that its list has been given up, but the operator does. So `node override` now notes the survivor in the list beside its credentials, and only a later removal counts against it there.
If `authority.json` has noted the removal, the command also gives the survivor's file a public certificate that the removal has not ended, and takes the removal out of the other nodes' files, so that they can rejoin.
The peer certificate stays ended, since a cluster that is still serving must not give way to a machine that it has removed.
Other clients accept the survivor once its file has been copied out. Until then it shows exactly what a thief would, and they must refuse it.
The list in `FILE.ended` has a new form, and an older one is learnt afresh.
`TestClientsAcceptTheSurvivorOfAnOverrideThatGaveUpItsRemoval` now keeps the hosts' files apart from the set-up directory's, and also has a second client and the old host's return.
The other tests are `TestOnlyALaterRemovalCountsAgainstTheSurvivorOfAnOverride` and `TestAReinstatedMachineKeepsItsPublicNumberUntilItIsRemovedAgain`.

**An independent attack** on those two fixes found three faults, which are mended.

- A removal of which `authority.json` had no note, as when each command gets a fresh copy from a safe, was left out of new certificates. A certificate now keeps what it has listed, and the next change of nodes notes what the nodes' files have.
  `logitx renew` names a removal that it cannot sign, and an override goes by the files too (`TestCertificatesKeepARemovalOfWhichTheAuthoritysFileHasNoNote`).
- An override rewrote the file that `--config` named, so a host's file got another owner and the node could not start again. It now writes only into the set-up directory, in place of any successor's file (`TestAReinstatedMachinesNewFileIsWrittenIntoTheSetUpDirectoryAlone`).
- A node that lied could have members given numbers that no removal can pass. A number that no request could name is now refused (`TestAMachineThatLiesToItsRemovalGetsNoMemberACertificateThatCannotBeEnded`).
  A bound by the operator's clock was tried first, but a further attack showed that one large request then kept every replacement from writing its file (`TestAReplacementWritesItsFileThoughTheNumbersAreYearsAhead`).
  The limit now rises with time, as described below.

**An operator's own certificate cannot be mended here.** Clients are then told to accept whatever that issuer has signed for a host, and one such certificate may be on every node.
The removed machine then has the very key that the members have, so no handshake can tell them apart. A second proof inside the connection would not be bound to it behind a proxy that inspects TLS, and a thief could pass the challenge on to a member.
The issuer must revoke the certificate, or the old host's name must be taken out of service. `TestACommandRefusesARemovedMachineThatShowsTheOperatorsOwnCertificate` is expected to fail.

**Cost.** The membership, the node's file and the peer certificate each have a new field, and the ledger's control connection has a new kind of answer. `PUT` and `DELETE /v1/nodes/{name}` answer 200 with a body, not 204.
A node that is removed and added again must be given its new file, and says so. Nodes' files from before this fix need `logitx renew`, since their certificates name no cluster.
`GET X/site`, `POST X/models` and `GET X/shards` have the new field `ended`. If an override on a removed machine is all that is left of a cluster, sites that knew of the removal refuse it until it has a new certificate or their `ended.json` is deleted, and say so.
A public certificate grows by about 45 bytes for each name that has been retired, and has a new key after each removal. Each `logitx` command opens one more connection to each node, and begins 0.5 s later if one is silent, or 2 s if most are.

**Test.** `TestARemovedNodeCanNeitherReadNorChangeTheCluster` (removed, replaced, and added again), `TestANodeWithAnEmptyDiskRefusesARemovedNode`, `TestARetiredMachineIsToldWhyItIsShutOut`,
`TestARemovedNodeCannotSpellItsNameAnotherWay`, `TestARemovedNodesFileStaysEndedAfterARestore`, `TestRemovingANodeThatAnOverrideForgotEndsItsFile`,
`TestALeavingNodeIsHeardByOneThatMissedItsRemoval` and `TestANodeThatWasRemovedDoesNotServeBesideTheClusterAfterItsOwnOverride`.
`test_a_client_that_has_heard_of_a_replacement_gives_the_old_machine_no_token` and `test_a_removed_machine_cannot_make_a_client_refuse_the_members_for_good` are in python/tests/test_addresses.py.
python/tests/test_ended.py has one node's certificate, two accusers, an open connection, and a thief that shows its peer certificate.
The command has `TestACommandWithOldCredentialsGivesARemovedMachineNoToken` and `TestTheNodesAreAskedOfRemovalsBeforeAnyGetsTheToken`, and the survivor's public certificate `TestTheSurvivorOfAnOverrideShowsClientsACertificateThatNoEarlierRemovalHasEnded`.
`TestReplaceAtANewAddress` now gives the new machine a certificate with its number, as `node replace` does, and is otherwise unchanged.

**What remains** is a node or a client that has had no word, and an operator's own certificate. `TestANodeThatHasHadNoWordOfARemovalRefusesTheRemovedNode` shows the first, and is expected to fail.
If the nodes' files are not copied out, another administrator's `logitx` gets no word, and two removed machines can still make a site refuse the members until they are. Browsers keep no list.
No fix is possible for the first: whoever has had no word holds the same bytes as if there had been no removal, and must then accept the machine. Short-lived certificates would bound the time, but would need the authority's key on line.
`logitx bench --cluster` kept none either, and now shares that of the other commands (`TestBenchGivesARemovedMachineNoToken`).

A machine that answers its own removal can also claim that it has been made, or that it is handing its uploads over. The command cannot tell, so see that `logitx status` no longer lists the machine.

**Three more remainders** were found by independent testers, and are mended.

- After a removal that was made without `authority.json`, `logitx renew` only warned, and clients were not told until the removal was repeated.
  No removal [is made without that file](../changes-of-nodes-need-the-authority.md) any more (`TestNoChangeOfNodesIsMadeWithoutTheAuthority`). The warning stays for those that 14aac4f5 made.
  An earlier fix signed a removal that was in every node's file in the set-up directory. An independent tester then overrode at the removed machine, again without the authority, and the renewal made sites refuse the only serving node.
  The files cannot show that a removal has been given up, and `renew` asks no node, so the fix was taken back. `TestARenewalSignsNoRemovalThatOnlyAFileFromAHostClaims` guards against another way to go wrong.
- A node that lied could leave a retirement out of its answer, and the command then succeeded and ended nothing. `node remove` and `node replace` now fail unless the answer ends the machine's certificate (`TestAMachineThatLeavesItselfOutOfTheAnswerToItsRemovalIsEnded`).
- A lie, or an administrator's request, could take the last number, 2^52 - 1. Every later `node replace` then took the old machine out and wrote no file. Any fixed limit has such an edge.
  So the limit, which the nodes and the commands share, now rises every second by as much as one change of nodes can add. Whoever takes the last number delays the next change by a second, and by as much as the clocks differ.
  A machine whose clock is far ahead can still take a number that the others refuse until their clocks have caught up.
  The tests are `TestAMachineThatLiesToItsRemovalCannotUseUpTheSuccessions` and `TestAnAdministratorsRequestCannotUseUpTheSuccessions`.
  The first used to demand that no member gets 2^52 - 1, which a limit one lower would have passed. It now gives a member the last number, and demands that a real cluster can then end it.

**Tried on the real system.** An independent tester saw a liar's made-up retirements end no member, sites accept the survivor of an override once its file was copied out, and `bench` give an impostor no token. It found three faults in those changes, and a second tester one in their mend. Each was then mended, but for what is listed as open.
A further tester made 13 honest removals and replacements, and none was refused for ending nothing.
