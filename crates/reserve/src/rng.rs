//! Adapts a generator to the older `rand_core` of FROST.

use frost_ed25519::rand_core;

pub(crate) struct FrostRng<R>(pub R);

impl<R: rand::CryptoRng> rand_core::RngCore for FrostRng<R> {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), rand_core::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl<R: rand::CryptoRng> rand_core::CryptoRng for FrostRng<R> {}
