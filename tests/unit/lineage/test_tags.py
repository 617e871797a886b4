from hypothesis import given
from hypothesis import strategies as st
from msgspec import msgpack

from forerun.lineage.tags import (
    BASE_TAG_BYTES,
    HUB_BYTES,
    MAX_HUBS,
    MAX_TAG_BYTES,
    TASK_BITS,
    TASK_MASK,
    HubTable,
    create_hub_matcher,
    encode_hub,
    make_attempt_id,
)


def encode_hubs(*attempt_ids):
    return b"".join(map(encode_hub, attempt_ids))


@given(task=st.integers(0, 100_000_000), number=st.integers(1, 2**36), hub_count=st.integers(0, MAX_HUBS))
def test_tag_holds_its_attempt_and_has_the_reported_size(task, number, hub_count):
    attempt_id = make_attempt_id(task, number)
    hubs = encode_hub(attempt_id) * hub_count
    assert (attempt_id & TASK_MASK, attempt_id >> TASK_BITS) == (task, number)
    size = len(msgpack.encode(attempt_id) + msgpack.encode(hubs))
    assert size == BASE_TAG_BYTES[attempt_id.bit_length()] + len(hubs) <= MAX_TAG_BYTES <= 64


def test_bytes_that_straddle_two_hubs_are_no_match():
    hubs = encode_hubs(1, 2)
    straddling = hubs[1 : 1 + HUB_BYTES]
    assert not create_hub_matcher(straddling)(hubs)
    assert create_hub_matcher(straddling)(hubs + straddling)


def test_another_partition_can_revoke_exactly_the_hubs_of_a_list_that_overflowed():
    table, other_table, hubs = HubTable(), HubTable(), encode_hubs(1, *range(1, 10))
    for attempt_id in range(10, 20):
        hubs = table.rebuild_list(hubs + encode_hub(attempt_id))
    other_table.add_aliases(table.take_unannounced_aliases())

    assert len(hubs) == MAX_HUBS * HUB_BYTES
    for attempt_id in range(1, 25):
        hub = encode_hub(attempt_id)
        assert create_hub_matcher(hub + other_table.list_aliases(hub))(hubs) == (attempt_id < 20)


def test_verified_hub_leaves_a_list_that_was_built_before():
    table = HubTable()
    assert table.rebuild_list(encode_hubs(1, 2)) == encode_hubs(1, 2)
    table.mark_verified(encode_hubs(1))
    assert table.rebuild_list(encode_hubs(1, 2)) == encode_hubs(2)
