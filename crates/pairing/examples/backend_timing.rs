//! Prints the thread CPU time of each operation on all backends of this CPU, which run alternately.

use std::hint::black_box;
use std::time::Duration;

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::Group;
use nix::time::{ClockId, clock_gettime};
use shardnote_pairing::{Backend, FixedBases, Weight, list_backends};

const SAMPLE_COUNT: usize = 31;

fn read_cpu_time() -> Duration {
    (clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID))
        .expect("the thread CPU clock is available")
        .into()
}

fn print_timing<T>(name: &str, item_count: usize, operation: impl Fn(&dyn Backend) -> T) {
    let mut samples = vec![Vec::new(); list_backends().count()];
    for _ in 0..SAMPLE_COUNT {
        for (samples, (_, backend)) in samples.iter_mut().zip(list_backends()) {
            let start_time = read_cpu_time();
            black_box(operation(backend));
            samples.push((read_cpu_time() - start_time).as_micros());
        }
    }
    print!("{name:18} {item_count:2}");
    for (mut samples, (name, _)) in samples.into_iter().zip(list_backends()) {
        samples.sort();
        print!(" {name}={:5} ({:5})", samples[SAMPLE_COUNT / 2], samples[0]);
    }
    println!();
}

fn main() {
    let rng = &mut rand::rng();
    println!("operation, item count, median (minimum) microseconds on each backend");
    for count in [1, 8, 64] {
        let pairs: Vec<(G1Affine, G2Affine)> = (0..count)
            .map(|_| {
                (
                    G1Projective::random(rng).into(),
                    G2Projective::random(rng).into(),
                )
            })
            .collect();
        let g1: Vec<_> = pairs.iter().map(|pair| pair.0.to_compressed()).collect();
        let g2: Vec<_> = pairs.iter().map(|pair| pair.1.to_compressed()).collect();
        let terms: Vec<_> = pairs
            .iter()
            .map(|pair| (pair.0, Weight::generate(rng)))
            .collect();
        let bases: FixedBases = pairs.iter().map(|pair| pair.0).collect();
        let scalars: Vec<_> = (0..count).map(|_| Scalar::random(rng)).collect();
        print_timing("decode_g1", count, |backend| backend.decode_g1(&g1));
        print_timing("decode_g2", count, |backend| backend.decode_g2(&g2));
        print_timing("multiply_weighted", count, |backend| {
            backend.multiply_weighted(&terms)
        });
        print_timing("sum_weighted", count, |backend| {
            backend.sum_weighted(&terms)
        });
        print_timing("sum_fixed_products", count, |backend| {
            backend.sum_fixed_products(&bases, &scalars)
        });
        print_timing("pairing_product", count, |backend| {
            backend.compute_pairing_product(&pairs)
        });
    }
}
