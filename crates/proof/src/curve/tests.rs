//! Differential tests against blst's scalar multiplication.

use group::Curve;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;

/// Random scalars, with values at the edges of the range and of the windows among them.
fn generate_scalars(count: usize, rng: &mut ChaCha20Rng) -> Vec<Scalar> {
    let small = [0, 1, 2, 4095, 4096, 4097, 8191, 8192, u64::MAX].map(Scalar::from);
    let mut edges = small
        .into_iter()
        .flat_map(|scalar| [scalar, -scalar])
        .cycle();
    let generate = |index| match index % 3 {
        2 => edges.next().unwrap(),
        _ => Scalar::random(&mut *rng),
    };
    (0..count).map(generate).collect()
}

fn check_fixed_base<P: Point>() {
    let table = FixedBaseTable::<P>::generate();
    let scalars = generate_scalars(1100, &mut ChaCha20Rng::seed_from_u64(1));
    for (scalar, point) in scalars.iter().zip(table.multiply_batch(&scalars)) {
        let expected = P::generator() * scalar;
        assert_eq!(point, expected.to_affine());
        assert_eq!(table.multiply(scalar), expected);
    }
}

fn check_msm<P: Point>() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let table = FixedBaseTable::<P>::generate();
    for count in [0, 1, 255, 256, 1000, 9000] {
        let distinct: Vec<_> = (0..count).map(|_| Scalar::random(&mut *rng)).collect();
        // Equal, opposite and identity points need the projective fallback.
        for logarithms in [
            distinct,
            generate_scalars(count, rng),
            vec![Scalar::ONE; count],
        ] {
            let points = table.multiply_batch(&logarithms);
            let scalars = generate_scalars(count, rng);
            let expected: Scalar = logarithms.iter().zip(&scalars).map(|(a, b)| a * b).sum();
            assert_eq!(
                compute_msm(&points, &scalars),
                P::generator() * expected,
                "count={count}"
            );
        }
    }
}

#[test]
fn fixed_base_products_equal_scalar_multiplication() {
    check_fixed_base::<G1Affine>();
    check_fixed_base::<G2Affine>();
}

#[test]
fn msm_equals_product_of_known_logarithms() {
    check_msm::<G1Affine>();
    check_msm::<G2Affine>();
}
