//! Prints the size and verification time of certificates, and the time of tag operations.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use shardnote_protocol::{
    chain::ChainId,
    digest::Digest,
    encoding::get_encoded_size,
    field::FieldElement,
    header::{BlockContext, BlockVersion, Header, Seal, Summary},
    tag::TagSigningKey,
    testing::TestNetwork,
    tree::BatchTree,
};

/// Returns the shortest of 200 runs, which other load on the machine affects least.
fn measure_time<T>(run: impl Fn() -> T) -> Duration {
    let times = (0..200).map(|_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed()
    });
    times.min().expect("there is a run")
}

fn main() {
    let (mut network, chain) = (TestNetwork::new(1, 1, 1), ChainId::Root);
    let header = Header {
        version: BlockVersion::V2,
        chain,
        height: 1,
        parent: Digest::default(),
        context: BlockContext {
            view: 2000,
            ..BlockContext::default()
        },
        body_digest: Digest::default(),
        state_digest: Digest::default(),
        summary: Summary::Root(Seal {
            receipt_root: FieldElement::ZERO,
            leaf_count: 0,
            active_time_ms: 0,
        }),
        cited_committees: None,
        uncorrected_clock: None,
        extension: None,
    };
    for change_count in [0, 10, 32, 1000] {
        for index in network.key_changes.len()..change_count {
            let seed = Digest::from_value("seed", &index).0;
            network.replace_key(chain, (index % 7) as u8, seed);
        }
        let (tracker, proof) = (network.create_tracker(), network.certify_header(&header));
        let size = get_encoded_size(&proof.certificate);
        let time = measure_time(|| proof.verify(&tracker, chain));
        println!("change_count={change_count} size={size} time={time:?}");
    }
    let (key, commitment) = (TagSigningKey::generate(&mut rand::rng()), 1u64.into());
    let tag = key.sign(&commitment);
    println!(
        "sign_tag={:?} recover_lookup_key={:?} compute_lookup_key={:?}",
        measure_time(|| key.sign(&commitment)),
        measure_time(|| tag.recover_lookup_key(&commitment)),
        measure_time(|| key.compute_lookup_key()),
    );
    for output_count in [40u64, 4096] {
        let time = measure_time(|| BatchTree::new((1..=output_count).map(Into::into).collect()));
        println!("output_count={output_count} batch_root={time:?}");
    }
}
