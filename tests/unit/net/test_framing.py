from itertools import pairwise
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from forerun.net.framing import MAX_FRAME_BYTES, FrameParser, FrameTooLargeError, encode_frame

CUTS = st.lists(st.integers(0, 400))


def parse_stream(stream, cuts, max_frame_bytes):
    parser = FrameParser(max_frame_bytes)
    offsets = [0, *sorted(cut % (len(stream) + 1) for cut in cuts), len(stream)]
    return [payload for start, end in pairwise(offsets) for payload in parser.parse_frames(stream[start:end])]


def parse_naively(stream, max_frame_bytes):
    """Return the complete payloads, or None if a header exceeds max_frame_bytes."""
    payloads = []
    while len(stream) >= 4:
        length = int.from_bytes(stream[:4])
        if length > max_frame_bytes:
            return None
        if len(stream) < 4 + length:
            break
        payloads.append(stream[4 : 4 + length])
        stream = stream[4 + length :]
    return payloads


@settings(deadline=None)
@given(st.lists(st.binary(max_size=80)), CUTS)
def test_messages_survive_any_segmentation(messages, cuts):
    payloads = parse_stream(b"".join(map(encode_frame, messages)), cuts, 100)
    assert [msgpack.decode(payload) for payload in payloads] == messages


@settings(deadline=None, max_examples=500)
@given(st.lists(st.integers(0, 12).map(lambda length: length.to_bytes(4)) | st.binary(max_size=12)), CUTS)
def test_arbitrary_bytes_parse_as_in_the_naive_parser(parts, cuts):
    stream = b"".join(parts)
    expected = parse_naively(stream, 10)
    if expected is None:
        with pytest.raises(FrameTooLargeError):
            parse_stream(stream, cuts, 10)
    else:
        assert parse_stream(stream, cuts, 10) == expected


@settings(deadline=None)
@given(st.lists(st.binary(max_size=80)), CUTS)
def test_fragmented_messages_survive_any_segmentation(messages, cuts):
    with patch("forerun.net.framing.MAX_FRAME_BYTES", 10):
        payloads = parse_stream(b"".join(map(encode_frame, messages)), cuts, None)
    assert [msgpack.decode(payload) for payload in payloads] == messages


def test_parser_with_a_limit_refuses_a_fragment():
    with pytest.raises(FrameTooLargeError):
        FrameParser().parse_frames(encode_frame(bytes(MAX_FRAME_BYTES))[:100])
