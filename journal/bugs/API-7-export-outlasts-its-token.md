# API-7. An open export goes on giving uploads to a token that has been replaced

State: fixed.

**How it showed.** Found by an independent tester of the API. An export of four shards was opened, and `logitx admin rotate` was run. The old token still got all 800 uploads, 57 MB, with the final checksum. A backup finished the shard that was under way.

**Cause.** An export tested its token only as it blended a shard, which it does four shards ahead of what it writes. A backup tested it between shards.

**Fix.** Both test the token before each upload that they write, and an export also before each version.

**Cost.** A look at the state for each upload. What is in the buffers already is still delivered.

**Test.** `TestAReplacedTokenGetsNoFurtherUploadOfTheShardUnderWay`.
