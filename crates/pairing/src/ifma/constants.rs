//! Constants of the base field, whose modulus is `p`. The Montgomery radix is `R = 2^416`.

/// An integer in 52-bit limbs, least significant first.
pub type Limbs = [u64; 8];

pub const LIMB_BITS: u32 = 52;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// `p` in 64-bit words, least significant first.
pub const MODULUS_WORDS: [u64; 6] = [
    0xb9feffffffffaaab,
    0x1eabfffeb153ffff,
    0x6730d2a0f6b0f624,
    0x64774b84f38512bf,
    0x4b1ba7b6434bacd7,
    0x1a0111ea397fe69a,
];

/// `(p - 3) / 4` in 64-bit words, least significant first.
pub const ROOT_EXPONENT_WORDS: [u64; 6] = [
    0xee7fbfffffffeaaa,
    0x7aaffffac54ffff,
    0xd9cc34a83dac3d89,
    0xd91dd2e13ce144af,
    0x92c6e9ed90d2eb35,
    0x680447a8e5ff9a6,
];

/// `p`.
pub const MODULUS: Limbs = [
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
];

/// `R - p`.
pub const NEGATED_MODULUS: Limbs = [
    0x1000000005555,
    0x14eac0000460,
    0x94f09dbe15400,
    0xed4098cf2d5f0,
    0x89b88b47b0c7a,
    0xe45849bcb4532,
    0xe15c6801965b4,
    0xffffffffe5fee,
];

/// `-1 / p mod 2^52`.
pub const MONTGOMERY_FACTOR: u64 = 0x3fffcfffcfffd;

/// `(p + 1) / 2`, the least integer that is greater than its negation.
pub const LEAST_NEGATIVE: Limbs = [
    0xf7fffffffd556,
    0xff58a9ffffdcf,
    0xb587b120f55ff,
    0x895fb39869507,
    0xbb23ba5c279c2,
    0x8dd3db21a5d66,
    0x8f51cbff34d25,
    0xd008,
];

/// `2^12 * p`, which makes a linear combination positive.
pub const SUM_OFFSET: Limbs = [
    0xffffffaaab000,
    0x153ffffb9feff,
    0xf6241eabfffeb,
    0xf6730d2a0f6b0,
    0x774b84f38512b,
    0x7b6434bacd764,
    0x397fe69a4b1ba,
    0x1a0111ea,
];

/// `2^26 * p`. Shifted by 7 limbs, it makes a difference of products positive.
pub const PRODUCT_OFFSET: Limbs = [
    0xffeaaac000000,
    0xfffee7fbfffff,
    0x7aaffffac54f,
    0xc34a83dac3d89,
    0xe13ce144afd9c,
    0xd2eb35d91dd2,
    0xf9a692c6e9ed9,
    0x680447a8e5f,
];

/// `R^2 mod p`, which converts from an integer.
pub const FROM_INTEGER: Limbs = [
    0xa5bf4cb89af51,
    0x3afbba7ca31a2,
    0x2646160ec71f1,
    0xa84d710465903,
    0x3480a4a188311,
    0x98e5907ad91f5,
    0x2075d74507266,
    0x8746,
];

/// `R^2 / 2^384 mod p`, which converts from the Montgomery form of blst.
pub const FROM_BLST: Limbs = [
    0x7fde37dba9366,
    0x4e27525bc342b,
    0x1f5b1e9778489,
    0xb872b2b91b9dc,
    0xb206f497dfcaf,
    0x4137cc89a9b0b,
    0xd9d20d7e39959,
    0x411c,
];

/// `2^384 mod p`, which converts to the Montgomery form of blst.
pub const TO_BLST: Limbs = [
    0x900000002fffd,
    0xbc40c0002760,
    0x3c758baebf400,
    0x57455f4898575,
    0xd77ce58537052,
    0x71a97a256ec6,
    0xec3fa80e4935c,
    0x15f65,
];

/// 1 in Montgomery form.
pub const ONE: Limbs = [
    0x6480ea8e9b9af,
    0x65766c8fe444f,
    0x8b540fea96f7d,
    0x3b2ee82efd422,
    0xa6723e5f0ade5,
    0xff6eb6fdd4230,
    0xe06ef23c24a25,
    0x14c8e,
];

/// 1/2 in Montgomery form.
pub const HALF: Limbs = [
    0xaa4075474b22d,
    0xb213e047f1ff7,
    0xfb31b91640dbe,
    0x26f727afe7f18,
    0xe5cd98bad0b5,
    0x8d8b36a08fe7f,
    0xff89451d47238,
    0x1764f,
];

/// The cube root of 1 with `z^2 * (x, y) = (BETA * x, -y)` on G1, in Montgomery form.
pub const BETA: Limbs = [
    0xd75aaff33455f,
    0xd095356b7cbb6,
    0x953a2f6fa079f,
    0x1080cf0a3d697,
    0x3f7de3465fe7c,
    0x1f71fd6896ec,
    0xd9dd9cc172747,
    0x7d91,
];

/// `(1 + u)^((1 - p) / 3)` in Montgomery form: the factor of `x` in the endomorphism `psi`.
pub const PSI_X: [Limbs; 2] = [
    [0x0, 0x0, 0x0, 0x0, 0x0, 0x0, 0x0, 0x0],
    [
        0x18a5500cc654c,
        0x2e1c1e9482fe9,
        0xd5d532d24a460,
        0x23e982695377,
        0x36c99171ef509,
        0x19b0966cc23e1,
        0x44c5fb3cf7304,
        0x1227f,
    ],
];

/// `(1 + u)^((1 - p) / 2)` in Montgomery form: the factor of `y` in the endomorphism `psi`.
pub const PSI_Y: [Limbs; 2] = [
    [
        0x9c1a677c96161,
        0xf16c8708fcef3,
        0x94977d28093e6,
        0xa06b71c927307,
        0xb4fa740f70cc7,
        0x844ca7b844683,
        0x3f2d89b2709bb,
        0x917d,
    ],
    [
        0x53e598836494a,
        0xd44ccf702cac,
        0xd677e519e1819,
        0x7253f567ab707,
        0xc14d00a8de6bd,
        0x975b0e8b07449,
        0xdf760e4bf908f,
        0x10e93,
    ],
];
