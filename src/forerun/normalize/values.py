"""The constants that overwrite dates and temporary names."""

import re
from dataclasses import dataclass

JAVA_DATE = b"Sat Jan 01 00:00:00 UTC 2000"

_MKTEMP_NAME, _MKTEMP_CONSTANT = rb"tmp\.[A-Za-z0-9]{10}", b"tmp.XXXXXXXXXX"
_TEMPORARY_NAME = re.compile(rb"""\b%s\b|(?<![\w.-])((?:/var/tmp|/tmp|/dev/shm)/+)([^\s/\\"',;<>\0]+)""" % _MKTEMP_NAME)
# The formats whose length is the same at all times.
_FIXED_DATES = {
    rb"\d{8}": b"20000101",
    rb"\d{4}-\d\d-\d\d": b"2000-01-01",
    rb"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d": b"2000-01-01 00:00:00",
    rb"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d": b"2000-01-01T00:00:00",
    rb"\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}": b"Sat Jan  1 00:00:00 2000",
    rb"\d{13}": b"0946684800000",
}


@dataclass
class ValueMasker:
    """A value of a fixed format gets a constant of that format. Another is *variable*: its length may differ too."""

    keeps_length: bool = False  # Pad or truncate the constant of a variable value.
    has_variable_length: bool = False  # A replaced value may have had another length in the other execution.

    def mask_value(self, value: bytes, constant: bytes = b"*", padding: bytes = b"*") -> bytes:
        if self.keeps_length:
            return constant.ljust(len(value), padding)[: len(value)]
        self.has_variable_length |= value != constant
        return constant

    def mask_date(self, value: bytes, default: bytes) -> bytes:
        constants = (constant for pattern, constant in _FIXED_DATES.items() if re.fullmatch(pattern, value))
        return next(constants, None) or self.mask_value(value, default, b" ")

    def mask_temporary_names(self, text: bytes) -> bytes:
        def mask_name(match: re.Match[bytes]) -> bytes:
            directory, name = match[1] or b"", match[2] or match[0]
            return directory + (_MKTEMP_CONSTANT if re.fullmatch(_MKTEMP_NAME, name) else self.mask_value(name))

        return _TEMPORARY_NAME.sub(mask_name, text)


def mask_temporary_names(text: bytes) -> bytes:
    return ValueMasker().mask_temporary_names(text)
