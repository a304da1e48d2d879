# LOG-201 to LOG-204, LOAD-202, LOAD-203. A zone's own moves filled disks, or never came

State: fixed, but for a removal from a zone that has no room.

**Found by** two independent checks.

| id | cause | fix |
| --- | --- | --- |
| LOG-204, LOAD-202 | A partition's size came from its slots, so a busy shard's retained payloads were spread over all partitions. | Each store counts its bytes by partition, and the planner takes the largest figure of the owners. A move that would end above three quarters is called off. |
| LOAD-202 | The evening out of hot shards moved just the partitions that grow fastest, in all zones at once. | It is removed. Only one zone at a time moves for evenness. |
| LOG-201, LOAD-203 | A full node counted as well, or as slow. | It counts as absent, in any state. |
| LOG-202 | A change of the members left out any member with no share, since it might be dead. | It leaves out none. The planner passes on what a dead one was given. |
| LOG-203 | Only a member with no share at all got any back. | Any well member below its share does. |

**Why the evening out went.** To be safe it would need each partition's size a whole payload retention ahead, while the load that it answers lasts minutes. It had been run twice, with no gain measured. With it go the planner's rates, and its walk over all shards under the state's lock.

**What the fix broke.** At first only an owner that served was believed about a partition's size. An independent check (LOG-311) filled all three owners at once, and nothing moved. A majority of the owners is now believed in any state: `TestPartitionsMoveThoughAllTheirOwnersAreFull`.

**Cost.** The owners of a hot shard keep their other partitions: on fifteen machines they had 25% of the uploads, where 20 would be even. A node of 0.4 tells no sizes, so during an upgrade a partition moves only once one of its owners runs 0.5.

**Still open.** `node remove` gives a zone's partitions to its other nodes even if none has room: `TestARemovalIsNotLetToFillTheLastNodeOfItsZone` is expected to fail. An independent check found two more: a replaced node fetches its share whatever its room (LOG-312, `TestAnEmptyNodeIsNotLetToFillItsDiskWithWhatItKeeps`), and a removal can fill a nearly full disk before the planner's next round (LOG-313). Both mend themselves and lose nothing. A move from a dead node cannot be called off, since its taker may hold the zone's only copy of new uploads.

**Tests.** `TestAMoveGoesByTheBytesOfEachPartition`, `TestAMoveToANodeWithTooLittleRoomIsCalledOff`, `TestANodeThatLostOnlyAPartOfItsShareGetsItBack`, `TestARemovalGivesAShareToAMemberThatHasNone`, `TestOnlyOneZoneAtATimeMovesForEvenness`, `TestANodeWithAFullDiskIsAbsentToThePlannerInAnyState`, and the seeded `TestThePlannerFillsNoDiskAndComesToRest`.
The planner's tests need its new input, so they do not build on the old code, where the checks' own scenes showed each bug.
