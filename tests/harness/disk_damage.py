"""Damages files in place, so that a process that has one open sees the damage. Preallocated zeros are not live."""

import re


def flip_bits(path, offsets):
    with open(path, "r+b", buffering=0) as file:
        for offset in offsets:
            file.seek(offset)
            if byte := file.read(1):
                file.seek(offset)
                file.write(bytes([byte[0] ^ 1]))
    return len(offsets)


def flip_bits_at(path, pattern):
    """Flip a bit in each occurrence of pattern, and return their number."""
    return flip_bits(path, [match.start() for match in re.finditer(re.escape(pattern), path.read_bytes())])


def choose_live_offsets(path, generator, count):
    data = path.read_bytes().rstrip(b"\0")
    live_byte = re.compile(rb"[^\0]")
    return {live_byte.search(data, generator.randrange(len(data))).start() for _ in range(count if data else 0)}


def damage_file(kind, path, old_path, generator):
    """old_path is the same file in an earlier image of the disk, if it existed then."""
    if kind == "flip":
        flip_bits(path, choose_live_offsets(path, generator, generator.choice([1, 1, 30])))
    elif kind == "truncate":
        with open(path, "r+b") as file:
            file.truncate(min(choose_live_offsets(path, generator, 1), default=0))
    elif kind == "roll back" and old_path.exists():
        path.write_bytes(old_path.read_bytes())
    else:
        path.unlink()
