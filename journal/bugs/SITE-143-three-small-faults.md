# SITE-143. Three small faults of the agent and the examples

State: fixed.

**Found by** following up the leads of an independent check.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a full disk, `init` said that an empty `site.toml` was already there. | It left what it had begun. | It deletes that file if it fails. | `test_init_can_be_repeated_after_a_full_disk` |
| Files named `record.json.unfinished-*` piled up after power cuts. | Nothing deleted them. | An agent does when it starts. | `test_what_a_power_cut_left_of_the_record_is_deleted` |
| Three examples raised `IndexError` once shards had been appended. | They were assigned shards that their array lacks. | They say which they hold. | `test_site` and `test_a_private_site_reads_its_records_once` |
