//! Eight 64-bit lanes in two registers. Each operation equals the one in `ifma/vector.rs`.

use std::ops::{Add, BitAnd, BitOr, Sub};

use super::{
    kernel::{
        constants::LIMB_MASK,
        lanes::{LANE_COUNT, LaneMask, map_limbs},
    },
    register::{HIGH_BIAS, LOW_BIAS, Register},
};

#[derive(Clone, Copy)]
pub struct Vector(pub [Register; 2]);

macro_rules! map_halves {
    ($half:ident => $body:expr) => {
        Vector(map_limbs!($half => $body; 0 1))
    };
}

impl Vector {
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn new(lanes: [u64; LANE_COUNT]) -> Self {
        map_halves!(half => Register::new(lanes.as_chunks().0[half]))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn splat(value: u64) -> Self {
        Self::new([value; LANE_COUNT])
    }

    #[inline(always)]
    pub fn to_array(self) -> [u64; LANE_COUNT] {
        *Register::as_lanes(&self.0)
    }

    #[inline(always)]
    pub fn add_low_product(self, left: Self, right: Self) -> Self {
        self + (left.multiply(right).0 & self.fill(LIMB_MASK))
    }

    #[inline(always)]
    pub fn add_high_product(self, left: Self, right: Self) -> Self {
        let (low, high) = left.multiply(right);
        self + high + low.get_carry()
    }

    #[inline(always)]
    pub fn get_carry(self) -> Self {
        map_halves!(half => self.0[half].get_carry())
    }

    #[inline(always)]
    pub fn test_bits(self, bits: Self) -> LaneMask {
        let [low, high] = (self & bits).0;
        low.find_nonzero() | high.find_nonzero() << 4
    }

    #[inline(always)]
    pub fn blend(self, mask: LaneMask, other: Self) -> Self {
        map_halves!(half => self.0[half].blend(mask >> (4 * half), other.0[half]))
    }

    /// Returns the signed low limb and the high limb of the product of the low 52 bits.
    #[inline(always)]
    fn multiply(self, other: Self) -> (Self, Self) {
        let parts = map_limbs!(half => {
            (self.0[half].truncate_to_factor()).multiply(other.0[half].truncate_to_factor())
        }; 0 1);
        (
            self.fill(LOW_BIAS) - map_halves!(half => parts[half].0),
            map_halves!(half => parts[half].1) - self.fill(HIGH_BIAS),
        )
    }

    #[inline(always)]
    fn fill(self, value: u64) -> Self {
        Self([self.0[0].fill(value); 2])
    }
}

/// Loads each lane separately, because AVX2 cannot permute across registers.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn gather_lanes(sources: [&[Vector; 8]; 2], indexes: Vector) -> [Vector; 8] {
    let indexes = indexes.to_array();
    let origins = map_limbs!(lane => {
        let index = indexes[lane] as usize;
        (sources[index / LANE_COUNT % 2], index % LANE_COUNT)
    });
    map_limbs!(limb_index => Vector::new(map_limbs!(lane => {
        let (limbs, source_lane) = origins[lane];
        Register::as_lanes(&limbs[limb_index].0)[source_lane]
    })))
}

macro_rules! impl_vector_operators {
    ($($operator:ident $method:ident),*) => {$(
        impl $operator for Vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                map_halves!(half => self.0[half].$method(other.0[half]))
            }
        }
    )*};
}

impl_vector_operators!(Add add, Sub sub, BitAnd bitand, BitOr bitor);
