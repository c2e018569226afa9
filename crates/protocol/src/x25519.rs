//! X25519. aws-lc is faster than the portable ladder, but does not build for wasm32.

use curve25519_dalek::MontgomeryPoint;
use zeroize::Zeroizing;

/// An X25519 scalar that is prepared for many multiplications.
#[cfg(not(target_arch = "wasm32"))]
pub(crate) struct AgreementKey(aws_lc_rs::agreement::PrivateKey);

/// An X25519 scalar.
#[cfg(target_arch = "wasm32")]
pub(crate) struct AgreementKey(Zeroizing<[u8; 32]>);

#[cfg(not(target_arch = "wasm32"))]
impl AgreementKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        use aws_lc_rs::agreement::{PrivateKey, X25519};
        let key = PrivateKey::from_private_key(&X25519, secret);
        Self(key.expect("every 32 bytes are an X25519 private key"))
    }

    /// Returns `None` if `point` has small order, so that the product is zero.
    pub fn multiply_point(&self, point: MontgomeryPoint) -> Option<Zeroizing<[u8; 32]>> {
        use aws_lc_rs::agreement::{UnparsedPublicKey, X25519, agree};
        let point = UnparsedPublicKey::new(&X25519, &point.0);
        let copy_product = |product: &[u8]| product.try_into().map(Zeroizing::new).map_err(drop);
        agree(&self.0, point, (), copy_product).ok()
    }
}

#[cfg(target_arch = "wasm32")]
impl AgreementKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(Zeroizing::new(*secret))
    }

    /// Returns `None` if `point` has small order, so that the product is zero.
    pub fn multiply_point(&self, point: MontgomeryPoint) -> Option<Zeroizing<[u8; 32]>> {
        let product = Zeroizing::new(point.mul_clamped(*self.0));
        (*product != MontgomeryPoint([0; 32])).then(|| Zeroizing::new(product.0))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Random bytes include points on the twist, and encodings with the top bit set.
    #[test]
    fn multiplication_equals_the_montgomery_ladder() {
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let mut points = EIGHT_TORSION.map(|point| point.to_montgomery()).to_vec();
        points.push(MontgomeryPoint([0xff; 32]));
        points.resize_with(128, || MontgomeryPoint(rng.random()));
        for point in points {
            let secret = rng.random();
            let expected = Some(point.mul_clamped(secret).0).filter(|product| *product != [0; 32]);
            let product = AgreementKey::new(&secret).multiply_point(point);
            assert_eq!(product.map(|product| *product), expected);
        }
    }
}
