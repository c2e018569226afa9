//! Conversions between lanes and the 64-bit words of integers and of blst.

use std::array::from_fn;

use blst::{blst_fp, blst_fp2};

use super::{
    constants::{FROM_BLST, FROM_INTEGER, LEAST_NEGATIVE, LIMB_BITS, LIMB_MASK, TO_BLST},
    fp::Fp,
    fp2::Fp2,
    vector::{LANE_COUNT, LaneMask, Vector, for_each_limb, map_limbs},
};

/// An integer in 64-bit words, least significant first.
pub(super) type Words = [u64; 6];

impl Fp {
    /// Converts one element for each lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(elements: &[blst_fp; LANE_COUNT]) -> Self {
        Self::from_raw_words(&elements.map(|element| element.l)).multiply(&Self::splat(&FROM_BLST))
    }

    /// Returns the element of each lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_blst(&self) -> [blst_fp; LANE_COUNT] {
        let scaled = self.multiply(&Self::splat(&TO_BLST)).canonicalize();
        scaled.to_raw_words().map(|l| blst_fp { l })
    }

    /// Converts integers to Montgomery form.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_integers(integers: &[Words; LANE_COUNT]) -> Self {
        Self::from_raw_words(integers).multiply(&Self::splat(&FROM_INTEGER))
    }

    /// Returns the lanes whose integer is greater than that of its negation.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn find_negative(&self) -> LaneMask {
        let integers = self.multiply(&Self::splat(&[1, 0, 0, 0, 0, 0, 0, 0]));
        !integers.canonicalize().subtract_integer(&LEAST_NEGATIVE).1
    }

    /// Splits the integers into limbs without changing them.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_raw_words(integers: &[Words; LANE_COUNT]) -> Self {
        Self(map_limbs!(index => {
            let (word_index, shift) = locate_limb(index);
            Vector::new(from_fn(|lane| {
                let words = &integers[lane];
                let next_word = words.get(word_index + 1).copied().unwrap_or(0);
                let bits = u128::from(next_word) << 64 | u128::from(words[word_index]);
                (bits >> shift) as u64 & LIMB_MASK
            }))
        }))
    }

    /// The inverse of [`Self::from_raw_words`].
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_raw_words(self) -> [Words; LANE_COUNT] {
        let mut integers = [Words::default(); LANE_COUNT];
        for_each_limb!(index => {
            let (word_index, shift) = locate_limb(index);
            for (words, limb) in integers.iter_mut().zip(self.0[index].to_array()) {
                let bits = u128::from(limb) << shift;
                words[word_index] |= bits as u64;
                if let Some(next_word) = words.get_mut(word_index + 1) {
                    *next_word |= (bits >> 64) as u64;
                }
            }
        });
        integers
    }
}

impl Fp2 {
    /// Converts one element for each lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(elements: &[blst_fp2; LANE_COUNT]) -> Self {
        Self([0, 1].map(|index| Fp::from_blst(&elements.map(|element| element.fp[index]))))
    }

    /// Returns the element of each lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_blst(&self) -> [blst_fp2; LANE_COUNT] {
        let (real, imaginary) = (self.0[0].to_blst(), self.0[1].to_blst());
        from_fn(|lane| blst_fp2 {
            fp: [real[lane], imaginary[lane]],
        })
    }
}

/// Maps 1 to 8 `items` to lanes. The unused lanes repeat the last item.
pub(super) fn fill_lanes<T, U>(items: &[T], convert: impl Fn(&T) -> U) -> [U; LANE_COUNT] {
    from_fn(|lane| convert(&items[lane.min(items.len() - 1)]))
}

/// Returns the mask of the lanes that satisfy `predicate`.
pub(super) fn collect_mask(predicate: impl Fn(usize) -> bool) -> LaneMask {
    (0..LANE_COUNT).fold(0, |mask, lane| mask | u8::from(predicate(lane)) << lane)
}

/// Returns the word index and the bit offset at which limb `index` starts.
const fn locate_limb(index: usize) -> (usize, usize) {
    let bit_index = index * LIMB_BITS as usize;
    (bit_index / 64, bit_index % 64)
}
