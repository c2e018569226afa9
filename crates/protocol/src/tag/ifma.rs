//! Recovers the public keys of 8 signatures at once, on AVX-512 IFMA.
//!
//! The key of a signature (r, s) of the message z is (s / r) R - (z / r) G, where R has the
//! x-coordinate r. The formulas below omit every special case: each leaves a z-coordinate of 0,
//! and the caller then asks libsecp256k1.

use std::arch::x86_64::{_mm512_cmpeq_epu64_mask, _mm512_set1_epi64};
use std::array::from_fn;
use std::sync::LazyLock;

use secp256k1::{
    PublicKey, Scalar, SecretKey, constants::CURVE_ORDER, ecdsa::RecoverableSignature,
};

use super::field::{Bytes, Elements, LANE_COUNT, load_words};
use super::split::{BETA, WINDOW_BIT_COUNT, WINDOW_COUNT, split_scalar};

/// With fewer signatures, the inversion and the idle lanes cost more than the others save.
const MIN_INPUT_COUNT: usize = 4;
const TABLE_SIZE: usize = 1 << (WINDOW_BIT_COUNT - 1);

/// A signature and its message, as nonzero scalars.
pub struct SignedMessage {
    r: SecretKey,
    s: SecretKey,
    message: SecretKey,
    is_y_odd: bool,
}

impl SignedMessage {
    /// Returns `None` if a scalar is zero or not below the group order.
    pub fn new(signature: &RecoverableSignature, message: Bytes) -> Option<Self> {
        let (recovery_id, bytes) = signature.serialize_compact();
        let parse_scalar = |bytes| SecretKey::from_secret_bytes(bytes).ok();
        Some(Self {
            r: parse_scalar(bytes.as_chunks().0[0])?,
            s: parse_scalar(bytes.as_chunks().0[1])?,
            message: parse_scalar(message)?,
            is_y_odd: recovery_id.to_u8() == 1,
        })
    }
}

/// The compressed encoding of a public key.
pub type KeyBytes = [u8; 33];

/// In Jacobian coordinates.
#[derive(Clone, Copy)]
struct Points {
    x: Elements,
    y: Elements,
    z: Elements,
}

/// The multiples 1, 3, 5, ..., 31 of a point.
type Table = [Points; TABLE_SIZE];

/// The multiples of G in every lane, with z-coordinates of 1. `None` on a CPU without IFMA.
#[allow(unsafe_code)]
static GENERATOR_TABLE: LazyLock<Option<Table>> = LazyLock::new(|| {
    let is_supported =
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
    // SAFETY: the CPU has the target features of the function.
    is_supported.then(|| unsafe { build_generator_table() })
});

/// Returns the key of each of `inputs`, or `None` for one that this method cannot decide.
#[allow(unsafe_code)]
pub fn recover_keys(inputs: &[SignedMessage]) -> Vec<Option<KeyBytes>> {
    let Some(table) = (GENERATOR_TABLE.as_ref()).filter(|_| inputs.len() >= MIN_INPUT_COUNT) else {
        return vec![None; inputs.len()];
    };
    let inverses = invert_scalars(&Vec::from_iter(inputs.iter().map(|input| input.r)));
    let groups = inputs.chunks(LANE_COUNT).zip(inverses.chunks(LANE_COUNT));
    // SAFETY: the table exists only if the CPU has the target features of the function.
    let keys =
        groups.flat_map(|(inputs, inverses)| unsafe { recover_group(table, inputs, inverses) });
    keys.take(inputs.len()).collect()
}

fn multiply_scalars(left: SecretKey, right: SecretKey) -> SecretKey {
    (left.mul_tweak(&Scalar::from(right))).expect("the group order is prime")
}

fn create_scalar(value: u8) -> SecretKey {
    SecretKey::from_secret_bytes(from_fn(|index| if index == 31 { value } else { 0 }))
        .expect("the value is not zero")
}

/// Inverts the product of all `scalars` by Fermat's theorem, and divides it up again.
fn invert_scalars(scalars: &[SecretKey]) -> Vec<SecretKey> {
    let (mut product, mut exponent) = (create_scalar(1), CURVE_ORDER);
    let mut results = Vec::from_iter(scalars.iter().map(|&scalar| {
        let prefix = product;
        product = multiply_scalars(product, scalar);
        prefix
    }));
    exponent[31] -= 2;
    let mut inverse = create_scalar(1);
    for index in (0..256).rev() {
        inverse = multiply_scalars(inverse, inverse);
        if get_bit(&exponent, index) == 1 {
            inverse = multiply_scalars(inverse, product);
        }
    }
    for (result, &scalar) in results.iter_mut().zip(scalars).rev() {
        *result = multiply_scalars(*result, inverse);
        inverse = multiply_scalars(inverse, scalar);
    }
    results
}

fn get_bit(integer: &Bytes, index: usize) -> u8 {
    integer[31 - index / 8] >> (index % 8) & 1
}

fn collect_lanes(is_set: impl Fn(usize) -> bool) -> u8 {
    (0..LANE_COUNT)
        .map(|lane| u8::from(is_set(lane)) << lane)
        .sum()
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn build_generator_table() -> Table {
    from_fn(|index| {
        let key = PublicKey::from_secret_key(&create_scalar(2 * index as u8 + 1));
        let bytes = key.serialize_uncompressed();
        let [x, y] = from_fn(|index| Elements::from_bytes([bytes[1..].as_chunks().0[index]; _]));
        let z = Elements::from_integer(1);
        Points { x, y, z }
    })
}

/// `inverses` are those of the r of `inputs`, which are at most 8. Spare lanes repeat the first.
#[target_feature(enable = "avx512f,avx512ifma")]
fn recover_group(
    generator_table: &Table,
    inputs: &[SignedMessage],
    inverses: &[SecretKey],
) -> [Option<KeyBytes>; LANE_COUNT] {
    let indexes: [_; LANE_COUNT] = from_fn(|lane| if lane < inputs.len() { lane } else { 0 });
    let (inputs, inverses) = (
        indexes.map(|index| &inputs[index]),
        indexes.map(|index| inverses[index]),
    );
    let x = Elements::from_bytes(inputs.map(|input| input.r.to_secret_bytes()));
    let y_squared = (x.square().multiply(&x).to_sum())
        .add(Elements::from_integer(7).to_sum())
        .reduce();
    let y = y_squared.compute_inverse_root().multiply(&y_squared);
    let (errors, roots) = (y.square().subtract(y_squared).to_bytes(), y.to_bytes());
    let nonce_points = Points {
        x,
        y: y.negate_lanes(collect_lanes(|lane| {
            (get_bit(&roots[lane], 0) == 1) != inputs[lane].is_y_odd
        })),
        z: Elements::from_integer(1),
    };
    let (mut nonce_table, step) = ([nonce_points; TABLE_SIZE], nonce_points.double());
    for index in 1..TABLE_SIZE {
        nonce_table[index] = nonce_table[index - 1].add(&step);
    }
    let split_quotients = |get_dividend: fn(&SignedMessage) -> SecretKey| -> [_; LANE_COUNT] {
        from_fn(|lane| {
            let quotient = multiply_scalars(get_dividend(inputs[lane]), inverses[lane]);
            split_scalar(&quotient.to_secret_bytes())
        })
    };
    let nonce_digits = split_quotients(|input| input.s);
    let generator_digits = split_quotients(|input| input.message.negate());
    let beta = BETA.map(u128::to_be_bytes).as_flattened().as_chunks().0[0];
    let (beta, mut sum) = (Elements::from_bytes([beta; _]), None::<Points>);
    for index in (0..WINDOW_COUNT).rev() {
        sum = sum.map(|sum| (0..WINDOW_BIT_COUNT).fold(sum, |sum, _| sum.double()));
        for half in 0..2 {
            let mut nonce_term = select_multiples(
                &nonce_table,
                from_fn(|lane| nonce_digits[lane][half][index]),
            );
            let mut generator_term = select_multiples(
                generator_table,
                from_fn(|lane| generator_digits[lane][half][index]),
            );
            if half == 1 {
                nonce_term.x = nonce_term.x.multiply(&beta);
                generator_term.x = generator_term.x.multiply(&beta);
            }
            let partial_sum = sum.map_or(nonce_term, |sum| sum.add(&nonce_term));
            sum = Some(partial_sum.add_affine(&generator_term));
        }
    }
    let sum = sum.expect("there is a window");
    let z_inverse = sum.z.invert();
    let factor = z_inverse.square();
    let [x, y, z] = [
        sum.x.multiply(&factor),
        sum.y.multiply(&factor).multiply(&z_inverse),
        sum.z,
    ]
    .map(|elements| elements.to_bytes());
    from_fn(|lane| {
        let mut key = [2 + get_bit(&y[lane], 0); 33];
        key[1..].copy_from_slice(&x[lane]);
        (errors[lane] == [0; 32] && z[lane] != [0; 32]).then_some(key)
    })
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn select_multiples(table: &Table, digits: [i8; LANE_COUNT]) -> Points {
    let indexes = load_words(digits.map(|digit| u64::from(digit.unsigned_abs() / 2)));
    let mut points = table[0];
    for (index, entry) in table.iter().enumerate() {
        let lanes = _mm512_cmpeq_epu64_mask(indexes, _mm512_set1_epi64(index as i64));
        points.x = points.x.blend(lanes, &entry.x);
        points.y = points.y.blend(lanes, &entry.y);
        points.z = points.z.blend(lanes, &entry.z);
    }
    points.y = points
        .y
        .negate_lanes(collect_lanes(|lane| digits[lane] < 0));
    points
}

impl Points {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(&self) -> Self {
        let (x_squared, y_squared) = (self.x.square(), self.y.square());
        let z = self.y.multiply(&self.z).shift::<1>().reduce();
        let slope = x_squared.shift::<1>().add(x_squared.to_sum()).reduce();
        let (product, y_fourth) = (self.x.multiply(&y_squared), y_squared.square());
        let x = (slope.square().to_sum())
            .subtract(product.shift::<3>())
            .reduce();
        let distance = product.shift::<2>().subtract(x.to_sum()).reduce();
        let y = (slope.multiply(&distance).to_sum())
            .subtract(y_fourth.shift::<3>())
            .reduce();
        Self { x, y, z }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&self, other: &Self) -> Self {
        // On the curve that is scaled by the z-coordinate of `other`, that point is affine.
        let factor = other.z.square();
        let scaled = Self {
            x: self.x.multiply(&factor),
            y: self.y.multiply(&factor.multiply(&other.z)),
            z: self.z,
        };
        let sum = scaled.add_affine(other);
        let z = sum.z.multiply(&other.z);
        Self { z, ..sum }
    }

    /// Takes the z-coordinate of `other` to be 1.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_affine(&self, other: &Self) -> Self {
        let factor = self.z.square();
        let run = other.x.multiply(&factor).subtract(self.x);
        let rise = (other.y.multiply(&factor.multiply(&self.z))).subtract(self.y);
        let run_squared = run.square();
        let (run_cubed, product) = (run_squared.multiply(&run), run_squared.multiply(&self.x));
        let x = (rise.square().to_sum())
            .subtract(product.shift::<1>().add(run_cubed.to_sum()))
            .reduce();
        let y = (rise.multiply(&product.subtract(x))).subtract(self.y.multiply(&run_cubed));
        let z = self.z.multiply(&run);
        Self { x, y, z }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use secp256k1::{Message, ecdsa::RecoveryId};

    use super::*;

    /// Small and large scalars make the two terms meet, so that the formulas reach their special cases.
    #[test]
    fn every_decided_key_is_that_of_libsecp256k1_and_few_are_undecided() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut generate_scalar = || SecretKey::from_secret_bytes(rng.random()).unwrap();
        let mut scalars = Vec::from_iter((0..400).map(|_| [(); 3].map(|()| generate_scalar())));
        let (random_count, small_values) = (scalars.len(), [1, 2, 3, 31, 32, 33, 255]);
        let small_scalars = small_values.map(create_scalar);
        let edge_scalars = [small_scalars, small_scalars.map(SecretKey::negate)].concat();
        for nonce in &small_scalars[..3] {
            let x = PublicKey::from_secret_key(nonce).serialize()[1..]
                .as_chunks()
                .0[0];
            let r = SecretKey::from_secret_bytes(x).unwrap();
            for (&left, &right) in (edge_scalars.iter())
                .flat_map(|left| edge_scalars.iter().map(move |right| (left, right)))
            {
                let [s, message] = [left, right].map(|scalar| multiply_scalars(scalar, r));
                scalars.extend([[r, s, message], [left, right, message]]);
            }
        }
        let (inputs, expected): (Vec<_>, Vec<_>) = (scalars.iter().zip(0..))
            .map(|(scalars, index)| {
                let [r, s, message] = scalars.map(|scalar| scalar.to_secret_bytes());
                let recovery_id = RecoveryId::from_u8_masked(u8::from(index % 4 < 2));
                let signature =
                    RecoverableSignature::from_compact(&[r, s].concat(), recovery_id).unwrap();
                let key = signature.recover_ecdsa(Message::from_digest(message));
                (
                    SignedMessage::new(&signature, message).unwrap(),
                    key.ok().map(|key| key.serialize()),
                )
            })
            .unzip();
        let actual = Vec::from_iter(inputs.chunks(61).flat_map(recover_keys));
        assert_eq!(actual.len(), expected.len());
        for (index, (actual, expected)) in actual.iter().zip(&expected).enumerate() {
            let may_be_undecided = index >= random_count || GENERATOR_TABLE.is_none();
            assert!(
                actual == expected || (actual.is_none() && may_be_undecided),
                "index={index}"
            );
        }
        let is_undecided = |index: usize| actual[index].is_none() && expected[index].is_some();
        assert!((random_count..actual.len()).any(is_undecided));
    }
}
