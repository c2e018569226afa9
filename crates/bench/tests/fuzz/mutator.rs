//! Random edits that favor lengths, counters and separators.

use rand::{Rng, RngExt, seq::IndexedRandom};

const INTEGERS: [u64; 10] = [0, 1, 7, 127, 128, 255, 1 << 16, 1 << 31, 1 << 63, u64::MAX];
const TOKENS: [&str; 22] = [
    "0",
    "-1",
    "255",
    "4294967296",
    "9223372036854775807",
    "18446744073709551615",
    "99999999999999999999999999999999",
    "1e308",
    "1e-400",
    "nan",
    ".",
    ",",
    ";",
    "\"",
    "\n",
    "\0",
    "é",
    "９",
    "\u{feff}",
    "ZZZZZZZZZZZZZZ",
    "[]",
    "<c r=\"XFD1048576\"><v>1</v></c>",
];

/// Returns one of `seeds` after 1 to 8 edits.
pub fn mutate_seed(seeds: &[Vec<u8>], rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = seeds.choose(rng).unwrap().clone();
    for _ in 0..*[1, 1, 1, 2, 3, 8].choose(rng).unwrap() {
        let start = choose_offset(&bytes, rng);
        let mut end = start + 1;
        let replacement = match rng.random_range(0..16) {
            0..3 => vec![bytes.get(start).unwrap_or(&0) ^ 1 << rng.random_range(0..8)],
            3 => vec![rng.random()],
            4..10 => {
                let integer = INTEGERS
                    .choose(rng)
                    .unwrap()
                    .wrapping_sub(rng.random_range(0..2));
                let size = *[1, 4, 8, 8].choose(rng).unwrap();
                end = start + size;
                integer.to_le_bytes()[..size].to_vec()
            }
            10..13 => {
                let digits = bytes[start..]
                    .iter()
                    .take_while(|byte| byte.is_ascii_digit());
                end = start + digits.count();
                TOKENS.choose(rng).unwrap().as_bytes().to_vec()
            }
            13 => {
                end = *[start + 1, start + 32, usize::MAX].choose(rng).unwrap();
                Vec::new()
            }
            _ => {
                let other = seeds.choose(rng).unwrap();
                let rest = &other[rng.random_range(0..=other.len())..];
                let piece = &rest[..rest.len().min(rng.random_range(1..200))];
                end = start + piece.len() * rng.random_range(0..2);
                piece.to_vec()
            }
        };
        bytes.splice(start..end.min(bytes.len()), replacement);
    }
    bytes
}

/// Most bytes of an encoding are ciphertext or hashes. Its integers are the ones near a zero byte.
fn choose_offset(bytes: &[u8], rng: &mut impl Rng) -> usize {
    let offset = rng.random_range(0..=bytes.len());
    match bytes[offset..].windows(2).position(|pair| pair == [0, 0]) {
        Some(distance) if rng.random() => {
            let offset = (offset + distance + rng.random_range(0..24)).saturating_sub(4);
            offset.min(bytes.len())
        }
        _ => offset,
    }
}
