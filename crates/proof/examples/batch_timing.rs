//! Prints the thread CPU time of verifying real proofs on all backends of this CPU, which run alternately.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use shardnote_pairing::list_backends;
use shardnote_proof::{
    Claim,
    testing::{TestKeys, generate_transaction},
    verify_claims_with,
};
use shardnote_protocol::transaction::Shape;

const SAMPLE_COUNT: usize = 31;
const DISTINCT_PROOF_COUNT: usize = 8;

fn read_cpu_time() -> Duration {
    (clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID))
        .expect("the thread CPU clock is available")
        .into()
}

fn print_timing(claims: &[Claim<'_>], invalid_count: usize) {
    let mut claims = claims.to_vec();
    for claim in &mut claims[..invalid_count] {
        claim.public_inputs.reverse();
    }
    let mut samples = vec![Vec::new(); list_backends().count()];
    for _ in 0..SAMPLE_COUNT {
        for (samples, (_, backend)) in samples.iter_mut().zip(list_backends()) {
            let start_time = read_cpu_time();
            let results = verify_claims_with(backend, &claims, &mut rand::rng());
            samples.push((read_cpu_time() - start_time) / claims.len() as u32);
            assert_eq!(
                results.iter().flatten().count(),
                claims.len() - invalid_count
            );
        }
    }
    print!("batch_size={} invalid_count={invalid_count}", claims.len());
    for (mut samples, (name, _)) in samples.into_iter().zip(list_backends()) {
        samples.sort();
        let spread =
            [0, SAMPLE_COUNT / 2, SAMPLE_COUNT - 1].map(|index| samples[index].as_micros());
        print!(" {name}={spread:?}");
    }
    println!();
}

fn main() {
    let rng = &mut rand::rng();
    let cache_directory = tempfile::tempdir().expect("the temporary directory is writable");
    let keys = TestKeys::load(&cache_directory);
    let network = keys.create_network(0, 1, 1);
    let claims = [(); DISTINCT_PROOF_COUNT].map(|()| {
        let transaction = keys.prove(generate_transaction(&network, Shape::Pay, rng), rng);
        let public_inputs = transaction.effects.compute_public_inputs(&network.genesis);
        Claim {
            key: keys.proving_keys[Shape::Pay as usize].verifying_key(),
            public_inputs: public_inputs.to_scalars(),
            proof: (transaction.authorization.proof).expect("a payment has a proof"),
        }
    });
    let claims: Vec<_> = claims.into_iter().cycle().take(256).collect();
    println!("[minimum, median, maximum] microseconds per proof");
    for batch_size in [1, 4, 8, 16, 32, 64, 256] {
        print_timing(&claims[..batch_size], 0);
    }
    for invalid_count in [1, 64] {
        print_timing(&claims[..64], invalid_count);
    }
}
