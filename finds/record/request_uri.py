"""Builds the request of a payer that ignores the tag key, which is the input of `recover`."""

ALPHABET, BECH32M_CONSTANT = "qpzry9x8gf2tvdw0s3jn54khce6mua7l", 0x2BC830A3


def compute_checksum(prefix: str, values: list[int]) -> list[int]:
    state = 1
    for value in [ord(c) >> 5 for c in prefix] + [0] + [ord(c) & 31 for c in prefix] + values + [0] * 6:
        top, state = state >> 25, (state & 0x1FFFFFF) << 5 ^ value
        for index, generator in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            state ^= generator * (top >> index & 1)
    return [(state ^ BECH32M_CONSTANT) >> 5 * (5 - index) & 31 for index in range(6)]


def replace_tag_key(standing_uri: str) -> str:
    """Changes one bit of the tag key, which is the last 16 bytes of a light wallet's standing request."""
    prefix, text = standing_uri.removeprefix("shardnote:").rsplit("1", 1)
    values = [ALPHABET.index(c) for c in text[:-6]]
    values[-8] ^= 1
    return f"shardnote:{prefix}1" + "".join(ALPHABET[value] for value in values + compute_checksum(prefix, values))
