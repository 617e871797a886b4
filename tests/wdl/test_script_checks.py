"""The checks in a call's script agree with Python, and need no program but bash."""

import random
import subprocess
from contextlib import suppress
from itertools import product

import pytest
from WDL import Error, StdLib, Type

from forerun.wdl.content_syntax import describe_field, describe_json
from forerun.wdl.script_checks import CHUNK_BYTES, PARSING_FUNCTION, UTF8_FUNCTION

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


PARSERS = {
    "read_json": StdLib._parse_json,
    "read_map": StdLib._parse_map,
    "read_object": StdLib._parse_object,
    "read_objects": StdLib._parse_tsv_objects,
    "read_tsv": StdLib._parse_tsv,
}
JSON_TEXTS = [
    *('"a"', '"1"', '" 1.5"', '"é\\n\\u00e9\\\\"', '"\\x"', '"a', '"\t"', "1", "-0", "01", "1.", "1e5", "NaN", "true"),
    *("True", "null", "", "[]", "[1, 2]", "[1,]", "[1 2]", '[1, "a"]', "[1, null]", "[[1], []]", "{}", '{"a": 1}'),
    *('{"a": 1,}', '{"a" 1}', "{a: 1}", '{"a": 1} 1', "\ufeff1", "1\0"),
]
TABLE_LINES = ["", "a", "a\t1", "b\t2.5", "a\ta", "\t1", "1\t2\r", "a\tb\tc", "$(x)]\t*"]


def create_map(item_type):
    return Type.Map((Type.String(), item_type))


def create_array_of_maps(item_type):
    return Type.Array(create_map(item_type))


def create_matrix(item_type):
    return Type.Array(Type.Array(item_type))


@pytest.mark.parametrize("item_type", [Type.String(), Type.Int(), Type.Float(optional=True)], ids=str)
@pytest.mark.parametrize(
    ("name", "create_type", "template"),
    [
        ("read_json", lambda item_type: item_type, " %s\n"),
        ("read_json", Type.Array, "[%s]"),
        ("read_json", create_map, '{"a": 1,\r\n "b": %s}'),
        ("read_json", lambda item_type: create_map(create_map(item_type)), '{"a": {"b": %s}}'),
        ("read_json", create_array_of_maps, '[{"a": %s}, {}]'),
        ("read_map", create_map, ""),
        ("read_object", create_map, ""),
        ("read_objects", create_array_of_maps, ""),
        ("read_tsv", create_matrix, ""),
    ],
)
def test_parsing_check_agrees_with_miniwdl(tmp_path, name, create_type, template, item_type):
    def can_parse(text):
        with suppress(Error.RuntimeError, ValueError):
            return bool(PARSERS[name](text).coerce(value_type))
        return False

    value_type = create_type(item_type)
    tables = ["\n".join(lines) for count in (1, 2, 3) for lines in product(TABLE_LINES, repeat=count)]
    texts = [template % each for each in JSON_TEXTS] if template else tables[::3]
    for index, text in enumerate(texts):
        (tmp_path / f"{index:05}").write_bytes(text.encode())
    script = f'PATH=; {PARSING_FUNCTION}; for file in *; do ! _can_parse "$@" <"$file" || echo "$file"; done'
    syntax = describe_json(value_type) if template else describe_field(item_type)

    names = subprocess.check_output(["bash", "-euc", script, "bash", name, syntax], cwd=tmp_path).split()

    assert {texts[int(name)] for name in names} == set(filter(can_parse, texts))
