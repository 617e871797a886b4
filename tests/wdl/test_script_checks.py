"""The checks in a call's script agree with Python, and need no program but bash."""

import random
import subprocess
from contextlib import suppress
from itertools import product

from forerun.wdl.script_checks import CHUNK_BYTES, UTF8_FUNCTION

BOUNDARY_BYTES = bytes.fromhex("00 01 0a 5c 7f 80 8f 90 9f a0 bf c0 c1 c2 df e0 e1 ed ef f0 f1 f4 f5 ff")


def is_utf8(content):
    with suppress(UnicodeDecodeError):
        content.decode()
        return True
    return False


def test_utf8_check_agrees_with_python(tmp_path):
    generator = random.Random(0)
    characters = [each.encode() for each in "\0\1\n\x7f\x80\u07ff\u0800\ud7ff\ue000\uffff\U00010000\U0010ffff"]
    contents = [b"", *map(bytes, product(BOUNDARY_BYTES, repeat=2)), *map(b"".join, product(characters, repeat=2))]
    for _ in range(1000):
        content = bytearray(b"".join(generator.choices(characters, k=2)))
        index = generator.randrange(len(content) + 1)
        content[index : index + generator.randrange(2)] = generator.choices(BOUNDARY_BYTES, k=generator.randrange(2))
        contents.append(bytes(content))
    for offset, suffix in product(range(6), [characters[-1], characters[-1][:-1], characters[-1] + b"\x80"]):
        contents.append(b"a" * (CHUNK_BYTES - offset) + suffix)
    for index, content in enumerate(contents):
        (tmp_path / f"{index:05}").write_bytes(content)
    script = f'PATH=; {UTF8_FUNCTION}; for file in *; do ! _is_utf8 <"$file" || echo "$file"; done'

    names = subprocess.check_output(["bash", "-euc", script], cwd=tmp_path, env={"LANG": "C.UTF-8"}).split()

    assert {contents[int(name)] for name in names} == set(filter(is_utf8, contents))
