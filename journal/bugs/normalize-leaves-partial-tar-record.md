# `tar --delete` corrupted a filtered archive

A model-run check of the filters found this. After `tar --delete` of one member, another had wrong bytes, and tar exited with 0.

**Cause.** The filter removed each pax header that held only times, so the archive was no longer a multiple of its record size. GNU tar seeks back by whole records.

**Fix.** A pax header keeps its blocks, and its times are overwritten. If their new length would cross a block's boundary, the times are left to the member's own header, and a
`comment` record fills a block that would be empty. So each member keeps its offset too, which padding the end of the archive would not have given.

**Cost.** A pax archive no longer shrinks by 1 KiB for each member.

**Tests.** `test_tar_members_keep_their_offsets_and_can_be_deleted_or_appended` and `test_pax_header_keeps_its_blocks_if_its_time_crosses_their_boundary` in `tests/unit/normalize/test_consumers.py`.
