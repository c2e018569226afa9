//! Differential tests of the field layers against blst, with operands at the limb bounds.

use std::array::from_fn;

use blst::{blst_fp, blst_fp12};
use blstrs::G2Affine;
use ff::Field;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{
    Fp, Fp2, IfmaBackend, LANE_COUNT,
    constants::{LEAST_NEGATIVE, LIMB_BITS, LIMB_MASK, Limbs, MODULUS},
    convert::collect_mask,
    decode::{compute_fp2_roots, decompress_g2},
    fp12::{Fp12, Multiplier},
    sum_products,
    vector::Vector,
};

/// Defines a test that repeats `$body` with a seeded generator if the CPU supports the kernel.
macro_rules! kernel_test {
    (fn $name:ident($rng:ident) $body:block) => {
        #[test]
        #[allow(unsafe_code)]
        fn $name() {
            #[target_feature(enable = "avx512ifma")]
            fn check_once($rng: &mut ChaCha20Rng) $body

            if IfmaBackend::detect().is_none() {
                return eprintln!("skipped: the CPU lacks avx512ifma");
            }
            let mut rng = ChaCha20Rng::seed_from_u64(0);
            for _ in 0..1000 {
                // SAFETY: the target feature was detected above.
                unsafe { check_once(&mut rng) };
            }
        }
    };
}

/// Returns an integer less than `2p`: a boundary value, or limbs that are often 0 or all ones.
fn generate_limbs(rng: &mut ChaCha20Rng) -> Limbs {
    let add_small = |mut limbs: Limbs, addend: i64| {
        limbs[0] = limbs[0].strict_add_signed(addend);
        limbs
    };
    let doubled_modulus = from_fn(|index| {
        let carry = index
            .checked_sub(1)
            .map_or(0, |lower| MODULUS[lower] >> (LIMB_BITS - 1));
        MODULUS[index] << 1 & LIMB_MASK | carry
    });
    let mut limbs = match rng.random_range(0..10) {
        0 => return add_small([0; 8], rng.random_range(0..2)),
        1 => return add_small(MODULUS, rng.random_range(-1..2)),
        2 => return add_small(doubled_modulus, -1),
        3 => [LIMB_MASK; 8],
        4..7 => from_fn(|_| [0, 1, LIMB_MASK][rng.random_range(0..3)]),
        _ => from_fn(|_| rng.random_range(0..=LIMB_MASK)),
    };
    limbs[7] = limbs[7].min(rng.random_range(0..4 * MODULUS[7]).min(2 * MODULUS[7] - 1));
    limbs
}

#[target_feature(enable = "avx512ifma")]
fn generate_fp(rng: &mut ChaCha20Rng) -> Fp {
    let lanes: [Limbs; LANE_COUNT] = from_fn(|_| generate_limbs(rng));
    Fp(from_fn(|index| {
        Vector::new(lanes.map(|limbs| limbs[index]))
    }))
}

#[target_feature(enable = "avx512ifma")]
fn generate_fp2(rng: &mut ChaCha20Rng) -> Fp2 {
    Fp2([generate_fp(rng), generate_fp(rng)])
}

/// Checks the invariant of [`Fp`] and evaluates the limbs without the kernel's arithmetic.
fn evaluate_fp(value: &Fp) -> [blstrs::Fp; LANE_COUNT] {
    let radix = blstrs::Fp::from(1 << LIMB_BITS);
    let montgomery_inverse = radix.pow_vartime([8]).invert().unwrap();
    from_fn(|lane| {
        let limbs = value.0.map(|limb| limb.to_array()[lane]);
        assert!(limbs.iter().all(|limb| *limb <= LIMB_MASK) && limbs[7] <= 2 * MODULUS[7] + 1);
        (limbs.iter().rev()).fold(blstrs::Fp::ZERO, |sum, limb| {
            sum * radix + blstrs::Fp::from(*limb)
        }) * montgomery_inverse
    })
}

fn evaluate_fp2(value: &Fp2) -> [blstrs::Fp2; LANE_COUNT] {
    let [real, imaginary] = value.0.each_ref().map(evaluate_fp);
    from_fn(|lane| blstrs::Fp2::new(real[lane], imaginary[lane]))
}

kernel_test! {
    fn fp_arithmetic_matches_blst(rng) {
        let (left, right) = (generate_fp(rng), generate_fp(rng));
        let (a, b) = (evaluate_fp(&left), evaluate_fp(&right));
        let assert_lanes = |actual: Fp, expected: fn(blstrs::Fp, blstrs::Fp) -> blstrs::Fp| {
            assert_eq!(
                evaluate_fp(&actual),
                from_fn(|lane| expected(a[lane], b[lane]))
            );
        };
        assert_lanes(left.multiply(&right), |a, b| a * b);
        assert_lanes(left.square(), |a, _| a * a);
        assert_lanes(left.negate(), |a, _| -a);
        assert_lanes((left + right).reduce(), |a, b| a + b);
        assert_lanes((left * 1023 + right).reduce(), |a, b| a.shl(10) - a + b);
        assert_lanes((right - left * 1023).reduce(), |a, b| b - a.shl(10) + a);
        let (sum, difference) = (left.add_unreduced(&right), left.subtract_unreduced(&right));
        let [product] = sum_products([[(&sum, &difference); 6]]);
        assert_lanes(product, |a, b| (a * a - b * b).mul3().double());
        assert_eq!(
            left.find_zeros(),
            collect_mask(|lane| a[lane] == blstrs::Fp::ZERO)
        );
        assert_eq!(
            left.find_equal(&right),
            collect_mask(|lane| a[lane] == b[lane])
        );
    }
}

kernel_test! {
    fn fp_conversions_match_blst(rng) {
        let value = generate_fp(rng);
        let expected = evaluate_fp(&value);
        assert_eq!(value.to_blst(), expected.map(blst_fp::from));
        assert_eq!(evaluate_fp(&Fp::from_blst(&value.to_blst())), expected);
        let is_negative =
            |lane: usize| expected[lane].to_bytes_be() > (-expected[lane]).to_bytes_be();
        assert_eq!(value.find_negative(), collect_mask(is_negative));
        let least_negative = Fp::from_integers(&Fp::splat(&LEAST_NEGATIVE).to_raw_words());
        assert_eq!(least_negative.find_negative(), 0xff);
        assert_eq!(least_negative.negate().find_negative(), 0);
    }
}

kernel_test! {
    fn fp2_arithmetic_matches_blst(rng) {
        let (left, right) = (generate_fp2(rng), generate_fp2(rng));
        let (a, b) = (evaluate_fp2(&left), evaluate_fp2(&right));
        assert_eq!(
            evaluate_fp2(&left.multiply(&right)),
            from_fn(|lane| a[lane] * b[lane])
        );
        assert_eq!(evaluate_fp2(&left.square()), a.map(|a| a * a));
        let (root, exists) = compute_fp2_roots(&[left])[0];
        assert_eq!(exists, collect_mask(|lane| a[lane].sqrt().is_some().into()));
        let roots = evaluate_fp2(&root);
        assert_eq!(exists, collect_mask(|lane| roots[lane].square() == a[lane]));
    }
}

kernel_test! {
    fn fp12_arithmetic_matches_blst(rng) {
        let [left, right] = [(); 2].map(|()| Fp12(generate_fp2(rng)));
        let (a, b) = (left.to_blst(), right.to_blst());
        assert_eq!(left.multiply(&right).to_blst(), a * b);
        assert_eq!(left.compute_final_exponentiation().to_blst(), a.final_exp());
        let (line, lane) = (
            [(); 3].map(|()| generate_fp2(rng)),
            rng.random_range(0..LANE_COUNT),
        );
        let mut sparse = blst_fp12::default();
        [
            sparse.fp6[0].fp2[0],
            sparse.fp6[0].fp2[1],
            sparse.fp6[1].fp2[1],
        ] = line.map(|values| values.to_blst()[lane]);
        let multipliers = line.map(|values| Multiplier::new(&values));
        assert_eq!(
            left.multiply_by_line(&multipliers, lane).to_blst(),
            a * sparse
        );
    }
}

kernel_test! {
    fn fp2_product_with_a_negative_multiple_of_the_radix_is_reduced(rng) {
        // The real component is a multiple of -R, so the reduction adds no multiple of `p` to it.
        let limb = rng.random_range(1..=LIMB_MASK);
        let value = Fp2::splat(&[[0; 8], [0, 0, 0, 0, limb, 0, 0, 0]]);
        assert_eq!(
            evaluate_fp2(&value.multiply(&value)),
            evaluate_fp2(&value).map(|a| a * a)
        );
    }
}

kernel_test! {
    fn g2_sign_matches_blst_when_a_component_of_y_is_zero(rng) {
        // `x^3 + 4 + 4u` is real if `3 * real^2 * imaginary = imaginary^3 - 4`.
        let imaginary = blstrs::Fp::random(rng);
        let real_square =
            (imaginary.cube() - blstrs::Fp::from(4)) * imaginary.mul3().invert().unwrap();
        if let Some(real) = real_square.sqrt().into_option() {
            let encodings = [0x80, 0xa0].map(|flags| {
                let mut encoding = [0; 96];
                encoding.copy_from_slice([imaginary, real].map(|x| x.to_bytes_be()).as_flattened());
                encoding[0] |= flags;
                encoding
            });
            let expected =
                encodings.map(|bytes| Some(G2Affine::from_compressed_unchecked(&bytes).unwrap()));
            assert_eq!(decompress_g2(&encodings), expected);
        }
    }
}
