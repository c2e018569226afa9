//! The dimensions of a kernel: 8 lanes, each with 8 limbs.

/// The number of independent values in each vector.
pub const LANE_COUNT: usize = 8;

/// Bit `i` refers to lane `i`.
pub type LaneMask = u8;

/// Repeats `$body` for each limb index, so that arrays of vectors stay in registers.
macro_rules! for_each_limb {
    ($index:ident => $body:expr) => {
        for_each_limb!($index => $body; 0 1 2 3 4 5 6 7)
    };
    ($index:ident => $body:expr; $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body;
        })*
    }};
}

/// Returns the array of `$body` for each limb index.
macro_rules! map_limbs {
    ($index:ident => $body:expr) => {
        map_limbs!($index => $body; 0 1 2 3 4 5 6 7)
    };
    ($index:ident => $body:expr; $($value:literal)*) => {
        [$({
            let $index: usize = $value;
            $body
        }),*]
    };
}

pub(crate) use {for_each_limb, map_limbs};
